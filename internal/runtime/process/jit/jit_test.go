package jit_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/jit"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// countsCalls prints, for each line that it reads, after how many calls a new function was optimised.
const countsCalls = `require('readline').createInterface({ input: process.stdin }).on('line', (name) => {
  const f = new Function(name, 'return (' + name + ' * 31 + 7) % 1000 + (' + name + ' >> 2) * 3 + (' + name + ' & 5)');
  let calls = 0;
  do f(calls++); while (calls < 1e6 && !%ActiveTierIsTurbofan(f));
  console.log(calls);
});`

func TestV8OptimisesSoonerOnlyWhileItIsHurried(t *testing.T) {
	testenv.Need(t, os.Geteuid() == 0, "root")
	node := exec.CommandContext(t.Context(), testenv.Tool(t, "node"),
		"--allow-natives-syntax", "--no-concurrent-recompilation", "--no-turbo-inlining", "--no-maglev", "-e", countsCalls)
	in, _ := node.StdinPipe()
	out, _ := node.StdoutPipe()
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Wait() })
	calls := func(name string) (count int) {
		fmt.Fprintln(in, name)
		if _, err := fmt.Fscan(out, &count); err != nil {
			t.Fatal(err)
		}
		return count
	}
	before := calls("a")
	restore, err := jit.Hurry(fmt.Sprint("/proc/", node.Process.Pid))
	if err != nil {
		t.Fatal(err)
	}
	hurried := calls("b")
	restore()
	if after := calls("c"); hurried > 2*before/jit.Haste || after != before {
		t.Errorf("it took %d calls, then %d while hurried, and %d after that", before, hurried, after)
	}
}

func TestOtherProgramsAreLeftAlone(t *testing.T) {
	if _, err := jit.Hurry("/proc/self"); !errors.Is(err, jit.ErrUnknown) {
		t.Errorf("got %v", err)
	}
}
