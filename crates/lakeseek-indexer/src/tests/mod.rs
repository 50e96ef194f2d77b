//! Runs in-process clusters on real Iceberg tables, and compares probes with a model of the rows.

mod auditor;
mod backfill;
mod catching_up;
mod expired_files;
mod layers;
mod ledger;
mod lookahead;
mod node;
mod partial_faults;
mod purging;
mod recovery;
mod repair;
mod replay;
mod scheduling;
mod simulation;
mod slow_files;
mod slow_workers;
mod table;
mod table_changes;
