package node

import (
	"hash/crc32"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/heat"
	rules "github.com/forktree/forktree/internal/plan/node"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A machinePort implements rules.Machine.
type machinePort struct{ *loop }

func (p machinePort) Time() time.Time    { return p.clock.Now() }
func (p machinePort) Phase() rules.Phase { return rules.Phase(p.drainer.phase.Load()) }
func (p machinePort) FreeRoom() int      { return p.shared.Room.Free() }
func (p machinePort) LacksLedger() bool  { return p.catalog.CutOff() }
func (p machinePort) Log(e event.Event)  { p.events.Add(e) }

func (p machinePort) Observe(privateBytes int64) (seen plan.Observation, freeMemory int64) {
	progress := p.catalog.Progress()
	seen.Catalog = plan.CatalogVersion{Epoch: crc32.ChecksumIEEE([]byte(progress.Epoch)), Revision: progress.Changed}
	seen.Reached, seen.Offline = progress.Reached, !progress.Following

	p.depot.Reserve(privateBytes)
	load := p.depot.Load()
	p.shared.FreeMemory.Store(load.MemoryFree)
	seen.CacheBytes = load.CacheLimit
	if p.Hooks.HeatStale == nil || !p.Hooks.HeatStale() {
		seen.Heat = &heat.Report{
			Room: p.Room, FreeRoom: p.FreeRoom(), FreeMemory: load.MemoryFree,
			Slots: load.SlotsUsed + load.SlotsFree, FreeSlots: load.SlotsFree, Streams: load.Streams, Disk: load.CacheRate,
			Cores: p.machine.Count(), IdleCPU: *p.idleCores.Load() / p.machine.Count(), Neighbours: p.neighbours,
			Weight: *p.weighing.reading.Load(),
		}
		if load.LazyUnsupported != nil {
			seen.Heat.FreeSlots = 0
		}
		p.lastHeat.Store(seen.Heat)
	}
	return seen, load.MemoryFree
}

func (p machinePort) MayCache(function, name string) bool {
	f, view := p.known[function], p.catalog.View()
	if name == f.main.described.Snapshot {
		return holdsCurrentSecrets(view, f.record.Spec)
	}
	id := parseID(name)
	if replaced, kept := f.record.RevisionOf(id); kept {
		return holdsCurrentSecrets(view, replaced.Spec)
	}
	// It was renewed, and what secrets it held is no longer on record.
	return f.record.Patch != nil && f.record.Patch.Base == id && f.record.Spec.Holds == nil
}

// holdsCurrentSecrets is false for a revision whose memory has a secret that has since been changed or deleted.
func holdsCurrentSecrets(view *catalog.View, revision manifest.Function) bool {
	if revision.Holds == nil {
		return true
	}
	for name := range revision.Holds.SetAt {
		if _, set := view.Secrets[name]; !set {
			return false
		}
	}
	return len(view.RotatedSince(revision)) == 0
}
