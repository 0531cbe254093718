package goruntime

import (
	"context"
	"reflect"
	"time"
	"unsafe"
)

// deadlineClosure mirrors the function that a context's timer calls.
type deadlineClosure struct {
	code    uintptr
	context unsafe.Pointer
}

// These are the code of that function, and where in its context the done channel and the children are.
var deadlineCode, doneOffset, childrenOffset uintptr

// findDeadlines leaves them zero if package context is not as mirrored.
func findDeadlines() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
	defer cancel()
	value := reflect.ValueOf(ctx)
	base, _ := value.Type().Elem().FieldByName("cancelCtx")
	done, hasDone := value.Type().Elem().FieldByName("done")
	children, hasChildren := value.Type().Elem().FieldByName("children")
	if base.Offset != 0 || !hasDone || done.Type.String() != "atomic.Value" || !hasChildren || children.Type.Kind() != reflect.Map {
		return
	}
	Pin()
	defer Unpin()
	for t := range Timers() {
		if c := t.closure(); c != nil && c.context == value.UnsafePointer() {
			deadlineCode, doneOffset, childrenOffset = c.code, done.Offset, children.Offset
		}
	}
}

func (t *Timer) closure() *deadlineClosure {
	function, _ := t.argument.(func())
	return *(**deadlineClosure)(unsafe.Pointer(&function))
}

// EndsAnIdleContext reports whether the timer only ends a context that has no children, and for which no
// goroutine waits. Its firing would then make nothing happen. The caller is pinned.
func (t *Timer) EndsAnIdleContext() bool {
	c := t.closure()
	if c == nil || c.code != deadlineCode {
		return false
	}
	done := (*[2]*channel)(unsafe.Add(c.context, doneOffset))[1]
	children := *(*map[any]struct{})(unsafe.Add(c.context, childrenOffset))
	return len(children) == 0 && (done == nil || done.receiver == nil)
}
