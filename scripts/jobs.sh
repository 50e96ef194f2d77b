# shellcheck shell=bash
# Runs commands concurrently, and prints the output of each in one piece.

job_names=()
job_ids=()
job_log_directory=target/logs

# Runs in a subshell, which forgets its parent's jobs, so that the command can start its own.
time_job() {
    job_names=()
    job_ids=()
    TIMEFORMAT="$1 took %0R s, and %0U + %0S s of CPU time"
    time "${@:2}"
}

# Usage: start_job NAME COMMAND...
start_job() {
    mkdir -p "$job_log_directory"
    echo "Started $1; its log is $job_log_directory/$1.log"
    time_job "$@" >"$job_log_directory/$1.log" 2>&1 &
    job_names+=("$1")
    job_ids+=($!)
}

# Usage: run_at_idle_priority COMMAND...
# COMMAND gets only the CPU time that tests with real timeouts leave.
run_at_idle_priority() {
    if chrt --idle 0 true 2>/dev/null; then
        chrt --idle 0 "$@"
    else
        nice -n 19 "$@"
    fi
}

# Waits for all started jobs, and fails if any of them failed.
wait_for_jobs() {
    local index failed_names=""
    for index in "${!job_ids[@]}"; do
        wait "${job_ids[index]}" || failed_names+=" ${job_names[index]}"
        echo "==== ${job_names[index]}"
        cat "$job_log_directory/${job_names[index]}.log"
    done
    job_names=()
    job_ids=()
    if [[ -n $failed_names ]]; then
        echo "FAILED:$failed_names" >&2
        return 1
    fi
}
