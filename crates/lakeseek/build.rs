//! Makes the linker place the functions that lookups run next to each other.
//!
//! A lookup runs over 1,000 functions about once each. In the linker's default order they are spread over
//! more pages than the processor's TLB holds, and a miss is slowest in a virtual machine.
//! `journal/measurements/lookup-cpu.md` has the gain.
//!
//! `hot-functions.txt` has a glob for each function. One that matches nothing has no effect, so an
//! outdated list costs only speed.

use std::env;
use std::path::PathBuf;

const LIST_PATH: &str = "hot-functions.txt";

fn main() -> std::io::Result<()> {
    println!("cargo::rerun-if-changed={LIST_PATH}");
    if !is_optimized_with_default_lld() {
        return Ok(());
    }
    let list = std::fs::read_to_string(LIST_PATH)?;
    // A function's jump tables are in `.rodata`, under its name.
    let script = ["text", "rodata"].map(|section| {
        let patterns = list.lines().filter(|line| !line.starts_with('#'));
        let inputs = String::from_iter(patterns.map(|pattern| format!(".{section}.{pattern}\n")));
        format!(
            "SECTIONS {{ .{section}.lookup : {{ *(\n{inputs}) }} }} INSERT BEFORE .{section};\n"
        )
    });
    let output_directory = env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR");
    let script_path = PathBuf::from(output_directory).join("hot-functions.ld");
    std::fs::write(&script_path, script.concat())?;
    println!("cargo::rustc-link-arg-bins=-T{}", script_path.display());
    Ok(())
}

/// gold and mold reject the script, and GNU ld has not been tried.
fn is_optimized_with_default_lld() -> bool {
    let get_variable = |name| env::var(name).unwrap_or_default();
    let flags = get_variable("CARGO_ENCODED_RUSTFLAGS");
    get_variable("OPT_LEVEL") == "3"
        && get_variable("TARGET") == "x86_64-unknown-linux-gnu"
        && get_variable("RUSTC_LINKER").is_empty()
        && !flags.contains("linker")
        && !flags.contains("fuse-ld")
}
