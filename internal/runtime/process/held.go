package process

import (
	"context"
	"fmt"
	"slices"

	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

const openLater = "Close it before the server reports ready, and open it for each request or in the after_clone hook"

// checkDevices refuses a parent that would take a file which it holds for another in its clones, or whose clones would contend for one.
func checkDevices(held []warden.HeldFile) error {
	for _, file := range held {
		if file.Kind == warden.Contested {
			return fmt.Errorf("the server holds an exclusive lock on %s, which all clones on a node share, so only one of them could start. "+
				"Lock a file in /tmp or in the function's own folder", serversName(file.Name))
		}
		if file.RealDevice {
			return fmt.Errorf("the server holds a %s (%s) in a process that would see another device number for it in each clone, as a static program, one in pure Go, "+
				"or one with %s: off does. Opening the file again there could break its locks and lose data. %s", file.Kind, serversName(file.Name), reseed.Switch, openLater)
		}
	}
	return nil
}

// checkHeldFiles refuses a snapshot if a clone, which has not run yet, differs from the parent in them.
func checkHeldFiles(ctx context.Context, parents []warden.HeldFile, clone *jail.Cell) error {
	if len(parents) == 0 {
		return nil
	}
	clones, err := clone.HeldFiles(ctx)
	if err != nil {
		return err
	}
	for _, file := range parents {
		switch {
		case slices.Contains(clones, file):
		case file.Kind == warden.Listing:
			return fmt.Errorf("the server is in the middle of listing %s, and clones would miss or repeat names in it. Finish or close the listing before the server reports ready", serversName(file.Name))
		case !slices.ContainsFunc(clones, func(c warden.HeldFile) bool { return c.Descriptor == file.Descriptor && c.Kind == file.Kind }):
			return fmt.Errorf("clones would not have the server's %s (%s). %s", file.Kind, serversName(file.Name), openLater)
		default:
			return fmt.Errorf("the server holds a %s (%s) whose inode number clones cannot be given: it or its folder was moved or linked, or over %d files were made before it. "+
				"Opening the file again there could break its locks and lose data. %s", file.Kind, serversName(file.Name), warden.MaxInode, openLater)
		}
	}
	return nil
}
