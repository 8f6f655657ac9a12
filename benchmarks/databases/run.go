package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
)

const (
	// insertBatchSize is the most operations in a transaction of etcd.
	insertBatchSize = 128
	// spareMiB is room for the logs of a database and of its file system.
	spareMiB = 3 << 10
)

// run is one database on one file system on one target.
type run struct {
	*options
	database     database
	filesystem   filesystem
	target       target
	recordFigure func(name string, value float64)

	directory workDirectory
	storage   storage
	server    *server
	store     store

	startedCount, acknowledgedCount atomic.Int64
}

func (r *run) getRowCount() int {
	rowCount := r.dataMiB << 20 / payloadSize
	if r.database.isInMemory {
		return rowCount / 8
	}
	return rowCount
}

func (r *run) measureScenarios(ctx context.Context) (err error) {
	if err := r.createDirectory(); err != nil {
		return err
	}
	storageDirectory, err := os.MkdirTemp(r.dataDirectory, "varve-databases-")
	defer func() {
		err = errors.Join(err, r.releaseResources(context.WithoutCancel(ctx)), os.RemoveAll(storageDirectory))
	}()
	if err == nil {
		r.storage, err = r.target.openStorage(ctx, r.target.path, storageDirectory, 3*r.dataMiB+spareMiB)
	}
	if err == nil {
		err = runSteps(ctx, r.startLoadedDatabase, r.warmUp)
	}
	for _, name := range r.scenarioNames {
		if err != nil {
			break
		}
		if err = scenarios[name](r, ctx); err == nil {
			err = r.verifyCommits(ctx)
		}
		if err != nil {
			err = fmt.Errorf("scenario %s: %w", name, err)
		}
	}
	return err
}

// createDirectory uses /tmp, because the server's user must reach the directory, and the path of a socket must be short.
func (r *run) createDirectory() error {
	directory, err := os.MkdirTemp("/tmp", "varve-databases-")
	r.directory = workDirectory(directory)
	return err
}

func (r *run) startLoadedDatabase(ctx context.Context) error {
	return runSteps(ctx, r.createFilesystem, r.initializeDatabase, r.startDatabase, r.insertRows)
}

func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) createFilesystem(ctx context.Context) error {
	if err := r.filesystem.kind.FormatDevice(ctx, r.storage.getDevicePath(), r.filesystem.formatOptions...); err != nil {
		return err
	}
	if err := r.mountFilesystem(ctx); err != nil {
		return err
	}
	dataPath := r.directory.getDataPath()
	return errors.Join(os.Mkdir(dataPath, 0o700), os.Chown(dataPath, serverUserID, serverUserID), os.Chown(string(r.directory), serverUserID, serverUserID))
}

func (r *run) mountFilesystem(ctx context.Context) error {
	return r.filesystem.mountDevice(ctx, r.storage.getDevicePath(), r.directory.getMountPath())
}

func (r *run) unmountFilesystem(ctx context.Context) error {
	return unmountDirectory(ctx, r.directory.getMountPath())
}

func (r *run) initializeDatabase(ctx context.Context) (err error) {
	if arguments, _ := r.database.listCommands(r.directory); arguments != nil {
		_, err = runCommand(newDatabaseCommand(ctx, r.directory, arguments))
	}
	return err
}

// startDatabase returns once the server has completed its recovery.
func (r *run) startDatabase(ctx context.Context) (err error) {
	_, arguments := r.database.listCommands(r.directory)
	if r.server, err = startServer(r.directory, arguments); err != nil {
		return err
	}
	if r.store, err = r.database.openStore(r.directory, r.database.clientCount); err != nil {
		return err
	}
	return r.server.pollUntilSuccess(ctx, r.store.checkReady)
}

func (r *run) stopDatabase(ctx context.Context, signal syscall.Signal) (err error) {
	if r.store != nil {
		_ = r.store.Close() // The server may be gone.
	}
	if r.server != nil {
		err = r.server.stop(ctx, signal)
	}
	r.store = nil
	return err
}

func (r *run) insertRows(ctx context.Context) error {
	for first := 0; first < r.getRowCount(); first += insertBatchSize {
		if err := cmp.Or(r.store.insertRows(ctx, first, min(first+insertBatchSize, r.getRowCount())), ctx.Err()); err != nil {
			return err
		}
	}
	return r.syncFilesystem(ctx)
}

func (r *run) syncFilesystem(ctx context.Context) error {
	_, err := runProgram(ctx, "sync", "--file-system", r.directory.getMountPath())
	return err
}

func (r *run) warmUp(ctx context.Context) error {
	_, _, err := r.runClosedLoop(ctx, r.getShortDuration())
	return err
}

// verifyCommits reads the whole table, of which the database verifies the checksums.
func (r *run) verifyCommits(ctx context.Context) error {
	rowCount, commitCount, err := r.store.scanRows(ctx)
	if err != nil {
		return err
	}
	minCount, maxCount := r.acknowledgedCount.Swap(commitCount), r.startedCount.Swap(commitCount)
	if rowCount != int64(r.getRowCount()) || commitCount < minCount || commitCount > maxCount {
		return fmt.Errorf("database has %d rows and %d commits, expected %d rows and %d to %d commits", rowCount, commitCount, r.getRowCount(), minCount, maxCount)
	}
	return nil
}

func (r *run) releaseResources(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	err := errors.Join(r.stopDatabase(ctx, r.database.crashSignal), r.unmountFilesystem(ctx))
	if r.storage != nil {
		err = errors.Join(err, r.storage.close(ctx))
	}
	return errors.Join(err, os.RemoveAll(string(r.directory)))
}
