package linkmodel

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestCreateRefusesImpossibleFleets(t *testing.T) {
	one := Node{Name: "a", Site: "s", Addr: "127.0.0.1:1"}
	for name, spec := range map[string]Spec{
		"no nodes":      {},
		"same node":     {Nodes: []Node{one, one}},
		"no port":       {Nodes: []Node{{Name: "a", Addr: "127.0.0.1"}}},
		"negative rate": {Nodes: []Node{one}, NodeMbit: -1},
		"negative time": {Nodes: []Node{one}, NodeRTT: -time.Second},
	} {
		if Create(filepath.Join(t.TempDir(), "links"), spec) == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(must(os.ReadFile(newFleet(f, Spec{NodeMbit: 1}, time.Millisecond, "a0", "b0").file)))
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, file []byte) {
		if m, err := parse(file); err == nil {
			m.path(0, len(m.nodes)-1)
		}
	})
}
