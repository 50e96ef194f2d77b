//! The `lakeseek` command.

fn main() {}
