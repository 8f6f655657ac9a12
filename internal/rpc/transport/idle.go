package transport

import (
	"errors"
	"net"
	"time"
)

const (
	// idleInterval is the period of the check for unused connections. A connection is closed
	// after one to two intervals without a request.
	idleInterval = 10 * time.Minute
	// keepAliveIdleTime replaces Go's 15 s, at which a node with 400 peers sends about 100 probes
	// a second. Probes only release the connections of lost machines; watchdog fails the calls.
	keepAliveIdleTime = 3 * time.Minute
)

// errIdle refuses a request that has not been sent, and that needs a new connection.
var errIdle = errors.New("connection was closed as idle")

func extendKeepAlive(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime}) // The default also works.
	}
}

// closeIfIdle closes the connection if previousCall is its last call and has completed.
// Otherwise it runs again after idleInterval.
func (o *outbound) closeIfIdle(previousCall callID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case o.failure != nil:
	case o.lastCall == previousCall && len(o.callbacks) == 0:
		o.failure = errIdle
		o.sink.close()
	default:
		o.startIdleTimer()
	}
}

// startIdleTimer requires o.mutex.
func (o *outbound) startIdleTimer() {
	lastCall := o.lastCall
	o.idleTimer = time.AfterFunc(idleInterval, func() { o.closeIfIdle(lastCall) })
}
