package main

import (
	"context"
	"path/filepath"
)

// newPostgresStep returns a step that runs a client program of PostgreSQL on the database of r.
func (r *run) newPostgresStep(program string, arguments ...string) func(context.Context) error {
	arguments = append([]string{program, "--host", string(r.directory), "--username", "postgres", "--dbname", "postgres"}, arguments...)
	return func(ctx context.Context) error {
		_, err := runCommand(newDatabaseCommand(ctx, r.directory, arguments))
		return err
	}
}

// newStatementStep ends with a checkpoint, so that a step leaves no dirty pages to the next.
func (r *run) newStatementStep(statement string) func(context.Context) error {
	return r.newPostgresStep("psql", "--set", "ON_ERROR_STOP=1", "--command", statement, "--command", "CHECKPOINT")
}

// startRestore loads a dump of the table with pg_restore.
func startRestore(ctx context.Context, neighbor *run) (bulkJob, error) {
	dumpPath := filepath.Join(string(neighbor.directory), "dump")
	return bulkJob{
		prepare: neighbor.newStatementStep("DROP TABLE items"),
		execute: func(ctx context.Context) error {
			return runSteps(ctx, neighbor.newPostgresStep("pg_restore", "--exit-on-error", dumpPath), neighbor.newStatementStep("ANALYZE items"))
		},
		verify: neighbor.verifyCommits,
	}, runSteps(ctx, neighbor.startLoadedDatabase, neighbor.newPostgresStep("pg_dump", "--format=custom", "--compress=0", "--file", dumpPath))
}

// startIndexing creates an index that is about as large as the table.
func startIndexing(ctx context.Context, neighbor *run) (bulkJob, error) {
	return bulkJob{
		prepare: neighbor.newStatementStep("DROP INDEX IF EXISTS payloads"),
		execute: neighbor.newStatementStep("CREATE INDEX payloads ON items (payload)"),
		verify:  neighbor.newStatementStep("CREATE EXTENSION IF NOT EXISTS amcheck; SELECT bt_index_check('payloads', heapallindexed => true)"),
	}, neighbor.startLoadedDatabase(ctx)
}
