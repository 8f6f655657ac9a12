package main

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-sql-driver/mysql"
	"github.com/lib/pq"
)

// sqlStore has transactions of selectCount point queries and updateCount updates.
type sqlStore struct {
	*sql.DB
	selectCount, updateCount int
}

func newSQLStore(connector driver.Connector, clientCount, selectCount, updateCount int) store {
	pool := sql.OpenDB(connector)
	pool.SetMaxIdleConns(clientCount)
	return sqlStore{pool, selectCount, updateCount}
}

// openPostgres has the numbers of statements of pgbench.
func openPostgres(directory workDirectory, clientCount int) (store, error) {
	connector, err := pq.NewConnector(fmt.Sprintf("host='%s' user=postgres sslmode=disable", directory))
	if err != nil {
		return nil, err
	}
	return newSQLStore(connector, clientCount, 1, 3), nil
}

// openMariaDB has the numbers of point queries and changes of sysbench's oltp_read_write.
func openMariaDB(directory workDirectory, clientCount int) (store, error) {
	config := mysql.NewConfig()
	config.User, config.Net, config.Addr, config.DBName, config.Logger = "root", "unix", directory.getSocketPath(), "test", &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	return newSQLStore(connector, clientCount, 10, 4), nil
}

func (s sqlStore) checkReady(ctx context.Context) error { return s.PingContext(ctx) }

func (s sqlStore) insertRows(ctx context.Context, first, end int) error {
	if first == 0 {
		statement := fmt.Sprintf("CREATE TABLE items (id integer PRIMARY KEY, update_count integer, payload varchar(%d))", payloadSize)
		if _, err := s.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	var values []string
	for row := first; row < end; row++ {
		values = append(values, fmt.Sprintf("(%d, 0, '%s')", row, generatePayload()))
	}
	_, err := s.ExecContext(ctx, "INSERT INTO items VALUES "+strings.Join(values, ","))
	return err
}

func (s sqlStore) commitTransaction(ctx context.Context, selectRow func() int) error {
	var statements []string
	for range s.selectCount {
		statements = append(statements, fmt.Sprint("SELECT payload FROM items WHERE id = ", selectRow()))
	}
	updatedRows := make([]int, s.updateCount)
	for index := range updatedRows {
		updatedRows[index] = selectRow()
	}
	slices.Sort(updatedRows) // This order excludes deadlocks.
	for _, row := range updatedRows {
		statements = append(statements, fmt.Sprintf("UPDATE items SET update_count = update_count + 1, payload = '%s' WHERE id = %d", generatePayload(), row))
	}
	transaction, err := s.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	for _, statement := range statements {
		if _, err := transaction.ExecContext(ctx, statement); err != nil {
			return errors.Join(err, transaction.Rollback())
		}
	}
	return transaction.Commit()
}

func (s sqlStore) scanRows(ctx context.Context) (rowCount, commitCount int64, err error) {
	var updateCount int
	err = s.QueryRowContext(ctx, "SELECT count(*), sum(update_count) FROM items").Scan(&rowCount, &updateCount)
	if err == nil && updateCount%s.updateCount != 0 {
		err = fmt.Errorf("table has %d updates, which are not whole transactions of %d", updateCount, s.updateCount)
	}
	return rowCount, int64(updateCount / s.updateCount), err
}
