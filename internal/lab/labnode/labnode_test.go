package labnode

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/node"
)

func TestSwitchesReachTheNodesHooks(t *testing.T) {
	sent := Settings{Switches: filepath.Join(t.TempDir(), "switches")}
	harness, unmap, err := OpenSwitches(sent.Switches)
	if err != nil {
		t.Fatal(err)
	}
	defer unmap()
	harness.StaleHeat.Add(1) // before the node starts, as when it restarts during a fault

	var received Settings
	var config node.Config
	if err := received.Set(strings.TrimPrefix(sent.Flag(), "--"+FlagName+"=")); err != nil {
		t.Fatal(err)
	}
	if err := received.Apply(&config); err != nil {
		t.Fatal(err)
	}
	if !config.Hooks.HeatStale() || config.Hooks.Depot.SlotsTaken() {
		t.Error("heat alone should be stale")
	}
	harness.StaleHeat.Add(-1)
	harness.FillSlots.Add(1)
	if config.Hooks.HeatStale() || !config.Hooks.Depot.SlotsTaken() {
		t.Error("slots alone should be taken")
	}
	if config.Hooks.Policy != nil || config.Hooks.WrapRuntime != nil || config.Hooks.WrapGateway != nil {
		t.Error("the default policy must leave the product as it is")
	}
}

func TestDoublingFeedsOneChildAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent := &turns{sameSite: func(name string) bool { return name != "far" }}
		whole := make(chan struct{})
		impatient, giveUp := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer giveUp()

		var streams sync.WaitGroup
		var mu sync.Mutex
		var order []string
		began := time.Now()
		for _, child := range []string{"near2", "near1", "far", "near2", "near1", "far"} {
			streams.Go(func() {
				defer parent.hold(t.Context(), child, whole)()
				mu.Lock()
				order = append(order, child)
				mu.Unlock()
				time.Sleep(time.Second)
			})
		}
		streams.Go(func() { parent.hold(impatient, "near0", whole)() })
		time.Sleep(time.Second)
		close(whole)
		streams.Wait()

		if want := []string{"far", "far", "near1", "near1", "near2", "near2"}; !slices.Equal(order, want) {
			t.Errorf("fed %v, not %v", order, want)
		}
		if took := time.Since(began).Round(100 * time.Millisecond); took != 4*time.Second {
			t.Errorf("a wait and three copies of a second each took %v", took)
		}
	})
}
