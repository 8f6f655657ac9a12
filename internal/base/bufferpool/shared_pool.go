package bufferpool

import (
	"sync"
	"weak"
)

// sharedPool holds unused buffers until the next collection. A sync.Pool would keep one per
// processor that no other processor can take, which over all large classes is hundreds of MiB.
type sharedPool struct {
	mutex   sync.Mutex
	buffers []weak.Pointer[Buffer]
}

func (p *sharedPool) addBuffer(buffer *Buffer) {
	pointer := weak.Make(buffer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.buffers = append(p.buffers, pointer)
}

// takeBuffer returns the most recently added buffer, or nil.
func (p *sharedPool) takeBuffer() (buffer *Buffer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for buffer == nil && len(p.buffers) > 0 {
		lastIndex := len(p.buffers) - 1
		buffer, p.buffers = p.buffers[lastIndex].Value(), p.buffers[:lastIndex]
	}
	return buffer
}
