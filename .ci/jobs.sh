# shellcheck shell=bash
# Runs commands in parallel, each with its output in one piece. The other scripts source this file.

job_directory=$(mktemp -d)
trap 'rm -rf "$job_directory"' EXIT
job_ids=()
failed_job_count=0

# start_job COMMAND...: prints the output, the exit code and the duration of COMMAND when it ends.
start_job() {
  local log_path
  log_path=$(mktemp "$job_directory/log-XXXXXX")
  (
    start_seconds=$SECONDS exit_code=0
    "$@" >"$log_path" 2>&1 || exit_code=$?
    echo "== exit_code=$exit_code duration=$((SECONDS - start_seconds))s: $*" >>"$log_path"
    cat "$log_path"
    exit "$exit_code"
  ) &
  job_ids+=($!)
}

# wait_for_jobs: waits for all started jobs, and fails if any job so far has failed.
wait_for_jobs() {
  local job_id
  for job_id in "${job_ids[@]}"; do
    wait "$job_id" || failed_job_count=$((failed_job_count + 1))
  done
  job_ids=()
  echo "== failed_job_count=$failed_job_count elapsed=${SECONDS}s"
  ((failed_job_count == 0))
}
