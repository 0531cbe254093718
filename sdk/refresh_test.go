package sdk

import "testing"

func TestRefreshFailsWithoutAHook(t *testing.T) {
	defer func() { refreshHooks = nil }()
	if runRefreshHooks(nil) == nil {
		t.Error("it passed with no hook")
	}
	OnRefresh(func([]byte) error { return nil })
	if err := runRefreshHooks(nil); err != nil {
		t.Error(err)
	}
}
