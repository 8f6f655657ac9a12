package fusefile

import (
	"os"
	"runtime"
)

// The kernel takes a request from its queue before it copies the message or the reply. If that copy needs a page
// fault while SIGKILL is pending, it ends the request with EIO, and the next Server never receives it. So the
// faults are taken before the system call, where the death of the process leaves the request queued.

// prefaultForWriting maps each page of buffer as writable, and changes its content.
func prefaultForWriting(buffer []byte) {
	for offset := 0; offset < len(buffer); offset += os.Getpagesize() {
		buffer[offset] = 0
	}
	if len(buffer) > 0 { // An unaligned buffer ends in one more page.
		buffer[len(buffer)-1] = 0
	}
}

// prefaultForReading maps each page of buffer.
func prefaultForReading(buffer []byte) {
	if len(buffer) == 0 {
		return
	}
	sum := buffer[len(buffer)-1]
	for offset := 0; offset < len(buffer); offset += os.Getpagesize() {
		sum += buffer[offset]
	}
	runtime.KeepAlive(sum) // The compiler would remove unused loads.
}
