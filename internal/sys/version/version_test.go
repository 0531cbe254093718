package version

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestVersionNamesTheReleaseAndTheCommit(t *testing.T) {
	commit := debug.BuildSetting{Key: "vcs.revision", Value: "0123456789abcdef"}
	for want, build := range map[string][]debug.BuildSetting{
		release:                    nil,
		release + "+0123456":       {commit, {Key: "vcs.modified", Value: "false"}},
		release + "+0123456.dirty": {commit, {Key: "vcs.modified", Value: "true"}},
	} {
		if got := versionOf(build); got != want {
			t.Errorf("version %q, want %q", got, want)
		}
	}
}

func TestReleaseIsTheChangelogsNewest(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	newest := regexp.MustCompile(`(?m)^## (\d\S*)$`).FindSubmatch(changelog)
	if newest == nil || string(newest[1]) != release {
		t.Errorf("the program says %s, and the changelog's newest release is %q", release, newest)
	}
}
