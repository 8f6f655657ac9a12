package voter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// fatalError is the panic value for an error that etcd has logged as fatal.
type fatalError struct{ error }

// failureHandler turns a fatal error of one etcd member into the equivalent of that member's crash.
// The rest of the process keeps running. See journal/bugs/failed-catalog-write-ends-node.md.
type failureHandler struct {
	// isEnabled is false while etcd starts. A fatal error then panics, and startServer recovers.
	isEnabled atomic.Bool
	// failed ends with the first fatal error as its cause.
	failed context.Context
	fail   context.CancelCauseFunc
}

func newFailureHandler() *failureHandler {
	handler := &failureHandler{}
	handler.failed, handler.fail = context.WithCancelCause(context.Background())
	return handler
}

func (h *failureHandler) getError() error { return context.Cause(h.failed) }

func (h *failureHandler) attachTo(logger *zap.Logger) *zap.Logger {
	return logger.WithOptions(zap.WithFatalHook(h), zap.WithPanicHook(h))
}

// OnWrite ends the goroutine that logs a fatal error, because etcd must not continue after it.
// Raft does no I/O, so its fatal errors are violated invariants, and end the process.
func (h *failureHandler) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	err := errors.New(entry.Message)
	for _, field := range fields {
		if cause, isError := field.Interface.(error); isError {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	if !h.isEnabled.Load() || strings.HasPrefix(entry.LoggerName, "raft") {
		panic(fatalError{err})
	}
	h.fail(err)
	runtime.Goexit()
}

// newEtcdLogger forwards errors only. A fatal error panics, so that the caller can recover.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	output := slog.NewLogLogger(logger.With("source", "etcd").Handler(), slog.LevelWarn).Writer()
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"})
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(output), zapcore.ErrorLevel), zap.WithFatalHook(zapcore.WriteThenPanic))
}

// refuseAfterFailure makes clients retry at another voter.
func (s *server) refuseAfterFailure(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if failure := s.failure.getError(); failure != nil {
		return nil, status.Errorf(codes.Unavailable, "the catalog member has failed: %v", failure)
	}
	return response, err
}

// halt ends Raft and all writes to the database. It takes no lock that a failed goroutine may hold, and does not commit
// the database, which may have entries that the log lacks. It returns false if etcd may have another database open.
func (s *server) halt() (isDatabaseClosed bool) {
	s.raftNode.Stop()
	backendMutex := getPrivateField[sync.RWMutex](s.etcd, "bemu")
	if !backendMutex.TryRLock() { // etcd is installing a snapshot.
		return false
	}
	defer backendMutex.RUnlock()
	s.databaseCloser.closeFile(*getPrivateField[*bolt.DB](*getPrivateField[backend.Backend](s.etcd, "be"), "db"))
	return !s.log.isInstallingSnapshot(s.etcd.AppliedIndex())
}

// databaseCloser orders concurrent halts. The one that stops etcd returns only after the file is closed,
// and later ones leave the database alone, so none overlaps with etcd's own Close.
type databaseCloser struct {
	mutex  sync.Mutex
	closed *bolt.DB
}

func (c *databaseCloser) closeFile(database *bolt.DB) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed == database {
		return
	}
	c.closed = database
	if file := *getPrivateField[*os.File](database, "file"); file != nil {
		// The mapping of the file would keep the lock. Both calls fail if the file is closed already.
		if connection, err := file.SyscallConn(); err == nil { // Unlike Fd, it excludes a concurrent Close.
			_ = connection.Control(func(descriptor uintptr) { _ = unix.Flock(int(descriptor), unix.LOCK_UN) })
		}
		_ = file.Close()
	}
}
