package sim

import "slices"

// starve moves a node and its instances onto so many cores of their own. The least of overlapping faults counts.
func (w *world) starve(m *machine, cores float64) (mend func()) {
	if len(m.starvedTo) == 0 {
		m.ownCores = m.cores
	}
	m.starvedTo = append(m.starvedTo, cores)
	w.ration(m)
	return func() {
		at := slices.Index(m.starvedTo, cores)
		m.starvedTo = slices.Delete(m.starvedTo, at, at+1)
		w.ration(m)
	}
}

func (w *world) ration(m *machine) {
	before := m.cores
	if m.cores = m.ownCores; len(m.starvedTo) > 0 && slices.Min(m.starvedTo) < m.ownCores.count {
		hardware := m.hardware
		hardware.Cores = slices.Min(m.starvedTo)
		m.cores = newProcessor(hardware, &w.Costs)
		m.cores.luck, m.cores.loadAt = m.ownCores.luck, w.now
	}
	for _, s := range w.flows {
		for i, u := range s.uses { // the first is the child's
			if u.resource == &before.resource && (i == 0 && s.image.node.machine == m || i > 0 && s.from == m) {
				s.uses[i].resource = &m.cores.resource
			}
		}
	}
	if m.node != nil {
		m.node.cpuAt, m.node.cpuUsed = w.now, m.cores.used(w.now)
	}
}
