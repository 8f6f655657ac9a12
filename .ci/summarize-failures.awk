# Reads the output of `go test`, and prints each failed test and package with its first error lines.
function print_detail(text) {
  gsub(/[ \t]+/, " ", text)
  sub(/^ /, "", text)
  if (text != "" && detail_count++ < 4) print "      " substr(text, 1, 400)
}
# A failure without a testify message is reported by the test's last log line.
function finish_failure() {
  if (detail_count == 0) print_detail(last_log_line)
  detail_count = is_in_message = 0
  last_log_line = ""
}
/^ *--- FAIL: |^FAIL\t|^panic: |^fatal error: |^WARNING: DATA RACE|^[^ \t]+\.go:[0-9]+:[0-9]+: / {
  finish_failure()
  print substr($0, 1, 400)
  next
}
/^ok  \t/ { last_log_line = "" }
/^ +[a-z0-9_]+\.go:[0-9]+: / {
  is_in_message = 0
  if ($0 !~ /end of the log of|the node logs/) last_log_line = $0
}
/\tError Trace:/ { is_in_trace = 1; location = "" }
/\tError: / { is_in_trace = 0; is_in_message = 1; sub(/\tError: /, location ": ") }
is_in_trace && location !~ /_test\.go/ { location = $NF; sub(/.*\//, "", location) }
is_in_message && !/\tTest: / { print_detail($0) }
END { finish_failure() }
