package check

import "slices"

// judgeSnapshots checks that answers came from published snapshots, with the
// data that was deployed in them.
func judgeSnapshots(h *History, v *Verdict) {
	eachRepeat(h.OrderIDs, v.repeatedOrderID)

	snapshotOf := map[string]string{}
	for _, instance := range h.Instances {
		if other, seen := snapshotOf[instance.ID]; seen && other != instance.Snapshot {
			v.add(OneSnapshot, 1, "instance %s answered from snapshots %s and %s", instance.ID, short(other), short(instance.Snapshot))
		}
		snapshotOf[instance.ID] = instance.Snapshot
	}

	versionOf := map[string]uint64{}
	for _, s := range h.Served {
		if !slices.ContainsFunc(h.deploysOf(s.Snapshot), s.explainedBy) {
			v.add(OneSnapshot, s.Answers, "from %s, %d answers of %s showed snapshot %s with data version %d, which no deploy had published",
				clock(s.First), s.Answers, s.Function, short(s.Snapshot), s.Version)
			continue
		}
		if !s.HasVersion {
			continue
		}
		// Two failed deploys could each explain one version of the same snapshot.
		if other, seen := versionOf[s.Snapshot]; seen && other != s.Version {
			v.add(OneSnapshot, s.Answers, "snapshot %s showed data versions %d and %d", short(s.Snapshot), other, s.Version)
		}
		versionOf[s.Snapshot] = s.Version
	}
}

func (s Served) explainedBy(d Deploy) bool {
	return d.Function == s.Function && !d.Began.After(s.First) && (!s.HasVersion || d.Version == s.Version)
}

// deploysOf returns the deploys that returned a snapshot or, if none did, those
// that failed and so may have published it without saying.
func (h *History) deploysOf(snapshot string) []Deploy {
	var returned, failed []Deploy
	for _, d := range h.Deploys {
		switch d.Snapshot {
		case "":
			failed = append(failed, d)
		case snapshot:
			returned = append(returned, d)
		}
	}
	if len(returned) > 0 {
		return returned
	}
	return failed
}

func (f *Findings) repeatedOrderID(id string) {
	f.add(OneSnapshot, 1, "two answers carry the order id %s", id)
}
