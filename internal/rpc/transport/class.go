package transport

import (
	"context"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// classShift is the position of the class in a callID.
const classShift = 56

// classKey selects the class of a request in its handler's context.
type classKey struct{}

// WithClass returns a copy of m whose requests carry class.
func (m Method) WithClass(class scheduling.Class) Method {
	m.Class = class
	return m
}

// GetClass returns the Method.Class with which the request was sent.
func (r Responder) GetClass() scheduling.Class {
	return scheduling.DecodeClass(uint8(r.call >> classShift))
}

// GetClass is Responder.GetClass for the Handler with the context ctx.
func GetClass(ctx context.Context) scheduling.Class {
	class, _ := ctx.Value(classKey{}).(scheduling.Class)
	return class
}
