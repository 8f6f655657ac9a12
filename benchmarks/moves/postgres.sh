#!/usr/bin/env bash
# Moves the volume of a busy PostgreSQL server. journal/move-at-ten-gigabits.md describes the method.
set -euo pipefail

if (($# != 5)); then
  cat >&2 <<USAGE
Usage: $0 COMMAND VOLUME NODE ROW_COUNT DIRECTORY

  load         create a file system and a table of incompressible rows of 2 KiB
  source       run the workload for 30 s, and then move the volume to cluster b under it
  destination  wait for the volume, recover the database, and run the workload for OBSERVE_SECONDS (100)

Run it as root on the machine of NODE. varve and PostgreSQL's programs must be in PATH, and VARVE_CONFIG must select the cluster of NODE.
The output has the Unix time of each event, and the rate in each second.
USAGE
  exit 2
fi
command=$1 volume=$2 node=$3 row_count=$4 directory=$5
mount_point=$directory/mount
cgroup=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/varve-moves-$command
export PGDATA=$mount_point/data PGHOST=$directory PGUSER=postgres

log_event() { echo "event: $EPOCHREALTIME $1"; }

run_as_postgres() { setpriv --reuid postgres --regid postgres --clear-groups "$@"; }

attach_device() { varve volume attach "$volume" --node "$node" --device --json | sed -n 's/.*"device": *"\([^"]*\)".*/\1/p'; }

# The memory limit keeps the rate dependent on the volume, instead of the page cache.
start_server() {
  mkdir -p "$cgroup"
  echo 1G >"$cgroup/memory.limit_in_bytes"
  (echo $BASHPID >"$cgroup/cgroup.procs" && run_as_postgres pg_ctl start --silent --options "-k $directory" --log "$directory/server.log" --timeout 300)
}

stop_server() {
  run_as_postgres pg_ctl stop --silent --mode "$1" || true # A fenced server may have exited.
  sleep 1
  umount "$mount_point"
  rmdir "$cgroup"
}

# Nine of ten transactions read a row, and the others update one. Half of them go to an eighth of the rows.
run_workload() {
  cat >"$directory/workload.sql" <<SQL
\set id 1 + int($row_count * pow(random(0, 999999999) / 1e9, 3))
\if random(1, 10) = 1
UPDATE items SET version = version + 1 WHERE id = :id;
\else
SELECT version, length(payload) FROM items WHERE id = :id;
\endif
SQL
  pgbench --no-vacuum --protocol prepared --file "$directory/workload.sql" --client 8 --jobs 2 --time "$1" --progress 1 --progress-timestamp 2>&1
}

mkdir -p "$mount_point"
chown postgres "$directory"
cd "$directory"
case $command in
  load)
    device=$(attach_device)
    mkfs.ext4 -q -F -E nodiscard,lazy_itable_init,lazy_journal_init "$device"
    mount -o noinit_itable "$device" "$mount_point"
    chown postgres "$mount_point"
    run_as_postgres initdb --data-checksums >/dev/null
    printf '%s\n' "listen_addresses = ''" 'wal_level = minimal' 'max_wal_senders = 0' \
      'checkpoint_timeout = 30s' 'autovacuum = off' 'restart_after_crash = off' >>"$PGDATA/postgresql.conf"
    start_server
    psql --quiet --set ON_ERROR_STOP=1 <<SQL
CREATE EXTENSION pgcrypto;
BEGIN;
CREATE TABLE items (id int NOT NULL, version int, payload bytea);
COPY items FROM PROGRAM 'psql -h $directory -c "COPY (SELECT id, 0, gen_random_bytes(980) || gen_random_bytes(980) FROM (SELECT generate_series(1, $row_count) id) ids) TO STDOUT (FORMAT binary)"' (FORMAT binary, FREEZE);
COMMIT;
ALTER TABLE items ADD PRIMARY KEY (id);
ANALYZE items;
SQL
    stop_server fast
    log_event loaded
    ;;
  source)
    mount -o noinit_itable "$(attach_device)" "$mount_point"
    start_server
    run_workload 600 &
    sleep 30
    log_event command
    while psql --quiet --command CHECKPOINT 2>/dev/null; do sleep 1; done & # This shortens the recovery at the destination.
    varve volume move "$volume" --to b --skip-space-check >/dev/null
    log_event moved
    stop_server immediate
    wait
    ;;
  destination)
    until device=$(attach_device 2>/dev/null); do sleep 0.05; done
    log_event attached
    mount -o noinit_itable "$device" "$mount_point"
    log_event mounted
    rm -f "$PGDATA/postmaster.pid"
    start_server
    log_event recovered
    run_workload "${OBSERVE_SECONDS:-100}"
    stop_server fast
    ;;
  *) echo "unknown command: $command" >&2 && exit 2 ;;
esac
