package event

import "maps"

// A Class is the events of one kind and function, in one mode if they have any.
type Class struct {
	Kind           Kind
	Function, Mode string
}

// Counts returns how many events of each class the log has ever been given.
func (l *Log) Counts() map[Class]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.counts)
}

// count runs with mu held.
func (l *Log) count(e Event) {
	if l.counts == nil {
		l.counts = map[Class]uint64{}
	}
	l.counts[Class{e.Kind, e.Function, e.Mode}]++
}
