#!/usr/bin/env bash
# Delays every sync of a running five-node cluster and times commands. Needs strace.
# journal/catalog-client.md describes the method.
set -euo pipefail

if (($# != 3)); then
  echo "Usage: $0 VARVE_BINARY NEW_DIRECTORY SYNC_DELAY_MS" >&2
  exit 2
fi
varve=$1 directory=$2 delay_ms=$3
export VARVE_CONFIG=$directory/config.yaml

query_nodes() { "$varve" dev status --dir "$directory" --json | jq -r ".. | select(.metrics_url?) | $1"; }

time_command() {
  local label=$1 start=${EPOCHREALTIME/./} outcome=''
  shift
  "$varve" "$@" --timeout 60s >>"$directory/commands.out" 2>&1 || outcome=' (failed)'
  printf '%s %d ms%s; ' "$label" $(((${EPOCHREALTIME/./} - start) / 1000)) "$outcome"
}

find_leader_pid() {
  query_nodes '"\(.pid) \(.metrics_url)"' | while read -r pid url; do
    if [[ $(curl --silent --noproxy '*' "$url") == *$'\nvarve_voter_leader 1'* ]]; then echo "$pid"; fi
  done
}

trap '"$varve" dev down --dir "$directory" >/dev/null' EXIT
"$varve" dev up --dir "$directory" --detach >/dev/null
for pid in $(query_nodes .pid); do
  strace --follow-forks --quiet=all --output /dev/null --attach "$pid" \
    --trace fsync,fdatasync --inject "fsync,fdatasync:delay_exit=${delay_ms}ms" &
done
sleep 1
printf 'delay %d ms: ' "$delay_ms"
time_command create volume create first --size 1GiB
time_command attach volume attach first
until leader_pid=$(find_leader_pid) && [[ $leader_pid ]]; do sleep 1; done
kill -KILL "$leader_pid"
time_command failover volume create second --size 1GiB
time_command rejoin dev up --dir "$directory" --detach
echo
jobs -p | xargs kill 2>/dev/null || true
