package sdk

import (
	"os"
	"strings"
	"time"
	"unsafe"
)

// On WebAssembly Go ignores TZ. This sets the local zone as it is set elsewhere.
func init() {
	name := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if name == "" || name == "UTC" {
		return
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		panic("TZ in the manifest's env: " + err.Error())
	}
	// A Location starts with its name, which the local one gets at its first use.
	if used := *(*string)(unsafe.Pointer(time.Local)) != ""; used {
		panic(`a package used the local time zone before the SDK could apply TZ; add import _ "github.com/forktree/forktree/sdk" to the packages that make times or log as they start`)
	}
	_ = time.Local.String() // its first use would overwrite it
	*time.Local = *zone
}
