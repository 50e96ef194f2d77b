//! Table generator, load generator and answer oracle for lakeseek.
