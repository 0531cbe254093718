package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A pkg is a package that has tests.
type pkg struct {
	ImportPath, Dir           string
	Module                    struct{ Path string }
	TestGoFiles, XTestGoFiles []string

	binary string
}

// name is its folder within the repository.
func (p *pkg) name() string { return strings.TrimPrefix(p.ImportPath, p.Module.Path+"/") }

// build leaves forktree, forktree-lab and the packages' test binaries in dir, and returns the tests to run.
func build(ctx context.Context, machine allocator, dir string, patterns []string) ([]test, error) {
	free, err := machine.take(ctx, 1, machine.size())
	if err != nil {
		return nil, err
	}
	defer free.release()
	if _, err := output(free.command(ctx, "go", "build", "-buildvcs=false", "-o", dir, "./cmd/...")); err != nil {
		return nil, err
	}
	packages, err := listPackages(ctx, free, patterns)
	if err != nil {
		return nil, err
	}
	if err := buildTests(ctx, free, dir, packages); err != nil {
		return nil, err
	}
	var tests []test
	for _, p := range packages {
		list := free.command(ctx, p.binary, "-test.list="+*only)
		list.Dir, list.Env = p.Dir, environment(dir)
		names, err := output(list)
		if err != nil {
			return nil, err
		}
		for name := range strings.FieldsSeq(names) {
			if !strings.HasPrefix(name, "Benchmark") {
				tests = append(tests, test{p, name})
			}
		}
	}
	return tests, nil
}

func listPackages(ctx context.Context, on cores, patterns []string) (packages []*pkg, err error) {
	listed, err := output(on.command(ctx, "go", append([]string{"list", "-json=ImportPath,Dir,Module,TestGoFiles,XTestGoFiles"}, patterns...)...))
	if err != nil {
		return nil, err
	}
	for each := json.NewDecoder(strings.NewReader(listed)); each.More(); {
		p := new(pkg)
		if err := each.Decode(p); err != nil {
			return nil, err
		}
		if len(p.TestGoFiles)+len(p.XTestGoFiles) > 0 {
			packages = append(packages, p)
		}
	}
	return packages, nil
}

// buildTests works in rounds, since the go command names a binary after the last part of its package's path.
func buildTests(ctx context.Context, on cores, dir string, packages []*pkg) error {
	var rounds [][]string
	roundDir := func(round int) string { return filepath.Join(dir, strconv.Itoa(round)) + "/" }
	namesakes := map[string]int{}
	for _, p := range packages {
		base := path.Base(p.ImportPath)
		round := namesakes[base]
		if namesakes[base]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], p.ImportPath)
		p.binary = roundDir(round) + base + ".test"
	}
	for round, paths := range rounds {
		args := slices.Concat([]string{"test", "-c", "-vet=off", "-race=" + strconv.FormatBool(*race), "-o", roundDir(round)}, paths)
		if _, err := output(on.command(ctx, "go", args...)); err != nil {
			return err
		}
	}
	return nil
}

// output returns what a command prints, and shows its complaints.
func output(cmd *exec.Cmd) (string, error) {
	cmd.Stderr = os.Stderr
	printed, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%.200s: %w", cmd, err)
	}
	return string(printed), nil
}
