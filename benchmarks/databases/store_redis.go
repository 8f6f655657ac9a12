package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/gomodule/redigo/redis"
)

const commitCountKey = "commits"

// redisStore has transactions that set one key and increment a counter.
type redisStore struct{ *redis.Pool }

func openRedis(directory workDirectory, clientCount int) (store, error) {
	return redisStore{&redis.Pool{MaxIdle: clientCount, Dial: func() (redis.Conn, error) {
		return redis.Dial("unix", directory.getSocketPath(), redis.DialReadTimeout(pollTimeout))
	}}}, nil
}

func (s redisStore) runCommand(name string, arguments ...any) (any, error) {
	connection := s.Get()
	reply, err := connection.Do(name, arguments...)
	return reply, errors.Join(err, connection.Close())
}

func (s redisStore) checkReady(context.Context) error {
	_, err := s.runCommand("DBSIZE")
	return err
}

func (s redisStore) insertRows(_ context.Context, first, end int) error {
	arguments := []any{commitCountKey, 0}
	for row := first; row < end; row++ {
		arguments = append(arguments, row, generatePayload())
	}
	_, err := s.runCommand("MSET", arguments...)
	return err
}

func (s redisStore) commitTransaction(_ context.Context, selectRow func() int) error {
	connection := s.Get()
	err := cmp.Or(connection.Send("MULTI"), connection.Send("SET", selectRow(), generatePayload()), connection.Send("INCR", commitCountKey))
	if err == nil {
		_, err = connection.Do("EXEC")
	}
	return errors.Join(err, connection.Close())
}

func (s redisStore) scanRows(context.Context) (rowCount, commitCount int64, err error) {
	keyCount, sizeErr := redis.Int64(s.runCommand("DBSIZE"))
	commitCount, err = redis.Int64(s.runCommand("GET", commitCountKey))
	return keyCount - 1, commitCount, errors.Join(sizeErr, err)
}
