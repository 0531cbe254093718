package sdk

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestRefreshFailsWithoutAHookOrAfterACollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer func() { refreshHooks = nil }()
	if runRefreshHooks(nil) == nil {
		t.Error("it passed with no hook")
	}
	OnRefresh(func([]byte) error { return nil })
	if err := runRefreshHooks(nil); err != nil {
		t.Error(err)
	}
	OnRefresh(func([]byte) error { runtime.GC(); return nil })
	if runRefreshHooks(nil) == nil {
		t.Error("it passed after a collection")
	}
}
