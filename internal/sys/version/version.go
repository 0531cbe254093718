// Package version says which release and commit a program was built from.
package version

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// release is the newest released version in CHANGELOG.md. It is written here because the
// toolchain knows no version in a source archive, or in a clone without tags.
const release = "0.4.0"

// String is the running program's version.
func String() string { return running() }

var running = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return release
	}
	return versionOf(info.Settings)
})

// versionOf adds the commit to the release, if the build recorded one, as
// semantic versioning's build metadata.
func versionOf(build []debug.BuildSetting) string {
	var commit, dirty string
	for _, setting := range build {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value
		case setting.Key == "vcs.modified" && setting.Value == "true":
			dirty = ".dirty"
		}
	}
	if commit == "" {
		return release
	}
	return fmt.Sprintf("%s+%.7s%s", release, commit, dirty)
}
