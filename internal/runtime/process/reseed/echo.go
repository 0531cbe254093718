package reseed

import (
	"os"
	"path"
)

// The agents for Node.js and Java also have a server send a receipt after each answer, so that its
// connections can be used again. A replica gets that part alone, with no preloaded library.

const (
	// EchoDir holds that part, in a replica's root folder.
	EchoDir = "etc/forktree-echo"
	// EchoSwitch is the variable that keeps connections even with no receipts if it is "on". If it is "off", none is kept, and a replica does not get that part.
	EchoSwitch = "FORKTREE_KEEP_ALIVE"

	// NodeEcho and JavaEcho are the options that load it.
	NodeEcho = "--require /" + EchoDir + "/echo.cjs"
	JavaEcho = "-javaagent:/" + EchoDir + "/java.jar=replica"
)

// InstallEcho fills EchoDir.
func InstallEcho(root *os.Root) error {
	for _, source := range []string{"agents/echo.cjs", "agents/built/java.jar"} {
		content, err := agents.ReadFile(source)
		if err != nil {
			return err
		}
		if err := writeForAll(root, path.Join(EchoDir, path.Base(source)), content); err != nil {
			return err
		}
	}
	return nil
}
