package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	streamName   = "events"
	messageBytes = 16 << 10
	// syncedMessageCount messages are published between two syncs. JetStream 2.9 itself syncs only every two minutes.
	syncedMessageCount = 1024
	maxPendingCount    = 256
)

// queue is a stream of NATS JetStream in files.
type queue struct {
	*run
	// checksum covers the messages of the last publishMessages.
	checksum uint32
}

func startQueue(ctx context.Context, neighbor *run) (_ bulkJob, err error) {
	if err := neighbor.createFilesystem(ctx); err != nil {
		return bulkJob{}, err
	}
	q := &queue{run: neighbor}
	return bulkJob{prepare: q.recreateStream, execute: q.publishMessages, verify: q.verifyMessages}, q.restartServer(ctx)
}

// restartServer empties the page cache of the file system.
func (q *queue) restartServer(ctx context.Context) (err error) {
	if err := runSteps(ctx, q.stopAndUnmount, q.mountFilesystem); err != nil {
		return err
	}
	q.server, err = startServer(q.directory, []string{
		"nats-server", "--jetstream", "--store_dir", q.directory.getDataPath(), "--addr", "127.0.0.1", "--port", "-1", "--ports_file_dir", string(q.directory),
	})
	return err
}

func (q *queue) useServer(ctx context.Context, operation func(jetstream.JetStream) error) error {
	var ports struct{ Nats []string }
	err := q.server.pollUntilSuccess(ctx, func(context.Context) error {
		content, err := os.ReadFile(filepath.Join(string(q.directory), fmt.Sprintf("nats-server_%d.ports", q.server.process.Pid)))
		return errors.Join(err, json.Unmarshal(content, &ports))
	})
	if err != nil || len(ports.Nats) == 0 {
		return errors.Join(errors.New("nats-server has no client port"), err)
	}
	connection, err := nats.Connect(ports.Nats[0])
	if err != nil {
		return err
	}
	defer connection.Close()
	client, err := jetstream.New(connection, jetstream.WithDefaultTimeout(pollTimeout))
	if err != nil {
		return err
	}
	return operation(client)
}

func (q *queue) getMessageCount() int { return q.dataMiB << 20 / messageBytes }

func (q *queue) recreateStream(ctx context.Context) error {
	return q.useServer(ctx, func(client jetstream.JetStream) error {
		if err := client.DeleteStream(ctx, streamName); err != nil && !errors.Is(err, jetstream.ErrStreamNotFound) {
			return err
		}
		_, err := client.CreateStream(ctx, jetstream.StreamConfig{Name: streamName, Storage: jetstream.FileStorage})
		return errors.Join(err, q.syncFilesystem(ctx))
	})
}

func (q *queue) publishMessages(ctx context.Context) error {
	q.checksum = 0
	return q.useServer(ctx, func(client jetstream.JetStream) error {
		for first := 0; first < q.getMessageCount(); first += maxPendingCount {
			end := min(first+maxPendingCount, q.getMessageCount())
			err := q.publishBatch(ctx, client, end-first)
			if err == nil && (end%syncedMessageCount == 0 || end == q.getMessageCount()) {
				err = q.syncFilesystem(ctx)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (q *queue) publishBatch(ctx context.Context, client jetstream.JetStream, messageCount int) (err error) {
	acknowledgements := make([]jetstream.PubAckFuture, messageCount)
	for index := range acknowledgements {
		message := make([]byte, messageBytes)
		rand.Read(message)
		q.checksum = crc32.Update(q.checksum, crc32.IEEETable, message)
		if acknowledgements[index], err = client.PublishAsync(streamName, message); err != nil {
			return err
		}
	}
	for _, acknowledgement := range acknowledgements {
		select {
		case <-acknowledgement.Ok():
		case err := <-acknowledgement.Err():
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (q *queue) verifyMessages(ctx context.Context) error {
	if err := q.restartServer(ctx); err != nil {
		return err
	}
	return q.useServer(ctx, func(client jetstream.JetStream) error {
		stream, err := client.Stream(ctx, streamName)
		if err != nil {
			return err
		}
		var checksum uint32
		for index := range q.getMessageCount() {
			message, err := stream.GetMsg(ctx, uint64(index+1))
			if err != nil {
				return fmt.Errorf("get message %d: %w", index+1, err)
			}
			checksum = crc32.Update(checksum, crc32.IEEETable, message.Data)
		}
		if checksum != q.checksum {
			return fmt.Errorf("stream has checksum %08x, expected %08x", checksum, q.checksum)
		}
		return nil
	})
}
