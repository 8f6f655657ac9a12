package main

import (
	"context"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// etcdStore has transactions of one put.
type etcdStore struct{ *clientv3.Client }

func openEtcd(directory workDirectory, _ int) (store, error) {
	reconnect := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval}, MinConnectTimeout: pollTimeout}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"unix://" + directory.getSocketPath()}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithConnectParams(reconnect)},
	})
	if err != nil {
		return nil, err
	}
	return etcdStore{client}, nil
}

func (s etcdStore) checkReady(ctx context.Context) error {
	_, err := s.Get(ctx, "0")
	return err
}

func (s etcdStore) insertRows(ctx context.Context, first, end int) error {
	var puts []clientv3.Op
	for row := first; row < end; row++ {
		puts = append(puts, clientv3.OpPut(strconv.Itoa(row), generatePayload()))
	}
	_, err := s.Txn(ctx).Then(puts...).Commit()
	return err
}

func (s etcdStore) commitTransaction(ctx context.Context, selectRow func() int) error {
	_, err := s.Put(ctx, strconv.Itoa(selectRow()), generatePayload())
	return err
}

func (s etcdStore) scanRows(ctx context.Context) (rowCount, commitCount int64, err error) {
	response, err := s.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return 0, 0, err
	}
	for _, entry := range response.Kvs {
		commitCount += entry.Version - 1
	}
	return response.Count, commitCount, nil
}
