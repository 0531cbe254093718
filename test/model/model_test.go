// Package model has Spin search every interleaving of ledger.pml, a model of the
// ledger of quota rights.
package model

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The larger budgets reach more interleavings; how many was not recorded. They are off for their time and memory. Search
// them after a change to the ledger. See journal/decisions/fencing.md.
var deep = flag.Bool("deep", false, "also search larger budgets, which takes minutes and several GB")

// A budget is how much may happen in one run of the model.
type budget struct{ Nodes, Gifts, Resends, Crashes, Fences, Deploys int }

var oneOfEach = budget{Nodes: 2, Gifts: 1, Resends: 1, Crashes: 1, Fences: 1, Deploys: 1}

func TestLedgerModelKeepsTheQuota(t *testing.T) {
	budgets := []budget{
		oneOfEach,
		{Nodes: 2, Gifts: 2, Resends: 1, Crashes: 1, Deploys: 2},
		{Nodes: 3, Gifts: 1, Fences: 1, Deploys: 1},
	}
	if *deep {
		budgets = append(budgets,
			budget{Nodes: 2, Gifts: 2, Crashes: 1, Fences: 1, Deploys: 1},
			budget{Nodes: 2, Gifts: 1, Crashes: 2, Fences: 1},
			budget{Nodes: 2, Gifts: 1, Fences: 2, Deploys: 1},
			budget{Nodes: 3, Gifts: 1, Crashes: 1, Fences: 1, Deploys: 1},
		)
	}
	t.Parallel()
	for _, b := range budgets {
		t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) {
			if !*deep {
				t.Parallel()
			}
			said := search(t, b, "-O1")
			if !strings.Contains(said, "errors: 0") || regexp.MustCompile(`not completed|too small|out of memory`).MatchString(said) {
				t.Fatal(said)
			}
			t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(said))
		})
	}
}

// Each flaw takes one safeguard of the real code out of the model.
func TestLedgerModelFindsPlantedFlaws(t *testing.T) {
	t.Parallel()
	flaws := slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`FLAW_\w+`).FindAllString(source(t), -1))))
	if len(flaws) == 0 {
		t.Fatal("the model has no flaw to plant")
	}
	broken := regexp.MustCompile(`assertion violated .*(promised|minted)`)
	for _, flaw := range flaws {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			if said := search(t, oneOfEach, "-O0", "-D"+flaw); !broken.MatchString(said) {
				t.Fatal(said)
			}
		})
	}
}

func source(t *testing.T) string {
	text, err := os.ReadFile("ledger.pml")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// search returns what Spin's verifier says of the model.
func search(t *testing.T, b budget, optimise string, defines ...string) string {
	spin, cc, dir := testenv.Tool(t, "spin"), testenv.Tool(t, "cc"), t.TempDir()
	budgets := fmt.Sprintf("#define NODES %d\n#define GIFTS %d\n#define RESENDS %d\n#define CRASHES %d\n#define FENCES %d\n#define DEPLOYS %d\n",
		b.Nodes, b.Gifts, b.Resends, b.Crashes, b.Fences, b.Deploys)
	if err := os.WriteFile(filepath.Join(dir, "ledger.pml"), []byte(budgets+source(t)), 0o600); err != nil {
		t.Fatal(err)
	}
	run := func(argv ...string) string {
		// A mistake in an inline makes Spin expand it until no memory is left.
		cmd := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `ulimit -v 8000000; exec "$@"`, "sh"}, argv...)...)
		cmd.Dir = dir
		said, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", argv, err, said)
		}
		return string(said)
	}
	run(slices.Concat([]string{spin}, defines, []string{"-a", "ledger.pml"})...)
	run(cc, optimise, "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-o", "pan", "pan.c")
	return run("./pan", "-n")
}
