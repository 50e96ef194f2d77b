"""The functions that every script can call."""

SHELL_FUNCTIONS = """\
# A job has its own session, so that a signal to the script's process group does not end it.
start_job() {
  name=$1; shift
  setsid "$@" >>"results/$name.log" 2>&1 </dev/null &
  echo $! >"$name.pid"
}
# A process keeps its port until its last thread has ended, which need not be the main thread.
is_running() { [ -f "$1.pid" ] && grep -qs '^State:.[^Z]' "/proc/$(cat "$1.pid")"/task/*/status; }
# The id of a job that has ended may belong to another process by now.
has_job() { [ -f "$1.pid" ] && [ "/proc/$(cat "$1.pid")/cwd" -ef . ]; }
wait_for_job() { while is_running "$1"; do sleep 0.1; done; }
stop_job() {
  if has_job "$1" && kill -KILL "$(cat "$1.pid")"; then wait_for_job "$1"; fi
  rm -f "$1.pid"
}
fail_job() { echo "job $1 failed" >&2; tail -n 15 "results/$1.log" >&2; exit 1; }
fetch_url() {
  if [ -f token ]; then set -- --cacert tls.crt --oauth2-bearer "$(cat token)" "$@"; fi
  curl -fs --noproxy '*' -m 10 "$@"
}
wait_for_text() {
  until text=$(fetch_url "$2") && echo "$text" | grep -q "$3"; do
    is_running "$1" && [ "$(date +%s)" -lt "$deadline" ] || fail_job "$1"; sleep 0.5
  done
}
sleep_until() {
  sleep "$(date +%s.%N | awk -v end="$1" '{ print (end > $1 ? end - $1 : 0) }')"
}
# Usage: time_phase NAME COMMAND...
time_phase() {
  phase=$1; phase_start=$(date +%s.%N); shift
  "$@"
  echo "$phase $phase_start $(date +%s.%N)" >>results/phases
}
# Usage: print_sample JOB [METRICS_URL]
print_sample() {
  echo "time $(date +%s.%N)"
  head -n 1 /proc/stat
  grep '^ *[^ :]*:' /proc/net/dev | sed 's/^/network /; s/:/ /'
  pid=$(cat "$1.pid") && awk '{ print "process", $14 + $15, $24 }' "/proc/$pid/stat"
  if [ $# = 2 ]; then
    fetch_url -m 2 "$2" | awk '/^lakeseek_/ && $NF != 0 && (!/_bucket/ || /lookup_duration/)'
  fi
} 2>/dev/null
"""


def format_file(name: str, content: str) -> list[str]:
    """Return the lines that write `content` to the file `name`, with no final newline added."""
    return [f"head -c -1 >{name} <<'END_OF_{name}'", content, f"END_OF_{name}"]
