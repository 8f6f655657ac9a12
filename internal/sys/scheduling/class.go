package scheduling

// Class is a kind of work. A lower value is more urgent. The values are part of the wire format.
type Class uint8

const (
	// ClassForeground is commits and reads. It never waits.
	ClassForeground Class = iota
	// ClassBulk is large or deeply queued writes. It waits only while the node also serves commits.
	ClassBulk
	// ClassUrgent is the repair of a last copy, and any work that a request waits for. It never waits.
	ClassUrgent
	// ClassDestage is the destage of log tails. Like ClassBulk, it yields only to commits.
	ClassDestage
	// ClassRepair is repair and hydration.
	ClassRepair
	// ClassMaintenance is garbage collection, erasure and scrub.
	ClassMaintenance
	classCount
)

var classNames = [classCount]string{"foreground", "bulk", "urgent", "destage", "repair", "maintenance"}

// DecodeClass maps a class of a later release to the lowest known one.
func DecodeClass(value uint8) Class { return min(Class(value), classCount-1) }

func (c Class) String() string { return classNames[c] }

// IsDeferrable reports whether no request waits for work of this class.
func (c Class) IsDeferrable() bool { return c >= ClassDestage }
