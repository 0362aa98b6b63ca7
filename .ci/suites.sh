# shellcheck shell=bash
# Functions of .ci/run that run test suites concurrently and report their results.

LOG_DIRECTORY=$PWD/.tools/logs
rm -rf "$LOG_DIRECTORY"
mkdir -p "$LOG_DIRECTORY"
# Tests with time bounds get three times the share of a contended core.
export TIMED_TEST_PREFIX=${TIMED_TEST_PREFIX:-nice -n -5}

# run_suite NAME COMMAND... records the result of COMMAND, and then prints its output without the lines of passed subtests.
run_suite() {
  local name=$1 start_seconds=$SECONDS exit_status=0
  shift
  "$@" >"$LOG_DIRECTORY/$name.log" 2>&1 || exit_status=$?
  echo "$exit_status $start_seconds $((SECONDS - start_seconds))" >"$LOG_DIRECTORY/$name.result"
  (
    flock 9
    echo "==== $name"
    grep -avE '^(=== |\? | +--- PASS| +scripts_test.go:[0-9]+: duration: )' "$LOG_DIRECTORY/$name.log" || true
  ) 9>"$LOG_DIRECTORY/output.lock"
}

# print_failures LOG prints the failed tests, their packages, and the errors of builds and linters.
print_failures() {
  grep -aE '^ *--- FAIL: |^FAIL\s+\S|^panic: |^fatal error: |^\S+\.(go|py):[0-9]+:[0-9]+:? |^make.*\*\*\*' "$1" | cut -c 1-200 | sed 's/^/    /' || true
}

# print_summary NAME... fails unless each of those suites has passed.
print_summary() {
  local name exit_status start_seconds seconds failed_count=0
  # The scripts of at least 20 s, in the format of test/repro/durations.txt.
  awk '$2 == "duration:" && $3 >= 20 { print $3, $4 }' "$LOG_DIRECTORY/test-repro.log" | sort -rn >"$LOG_DIRECTORY/durations.txt" || true
  echo "==== Summary after $SECONDS s; the logs are in $LOG_DIRECTORY"
  for name in "$@"; do
    if ! read -r exit_status start_seconds seconds <"$LOG_DIRECTORY/$name.result"; then
      exit_status=1 start_seconds=0 seconds=0
    fi
    if ((exit_status == 0)); then
      printf 'ok    %-20s %4d s, from %4d s\n' "$name" "$seconds" "$start_seconds"
    else
      failed_count=$((failed_count + 1))
      printf 'FAIL  %-20s %4d s, from %4d s\n' "$name" "$seconds" "$start_seconds"
      print_failures "$LOG_DIRECTORY/$name.log"
    fi
  done
  ((failed_count == 0))
}
