package process

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/moby/sys/signal"
	"github.com/moby/sys/user"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image/memfile"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/oci"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// standardPath is what container runtimes give an image that sets none.
const standardPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// addedPaths are the files of a jail that a server from an image gets in its own root.
var addedPaths = []string{hostsPath, "etc/hostname", jail.ResolvConf, warmupPath, reseed.Dir, reseed.EchoDir, reseed.PreloadList}

// A container is an image whose server is to be started: once as a parent, or many times as replicas.
type container struct {
	stopSignal unix.Signal

	bundle  oci.Bundle
	account warden.Account
	home    string
	volumes map[string]string // their real paths, by the image's names

	restored           bool     // from a snapshot, for a refresh
	readOnly, writable []string // for a parent's clones; see volumeMounts

	// The files as the server sees them now. Their contents are the bundle as it came,
	// and then whatever has been added.
	index    rootfs.Index
	original *io.SectionReader
	added    *os.File
	contents *io.SectionReader

	memory *io.SectionReader // the snapshot's, once it has been saved
	start  int64             // of the contents in it

	// Each is stopped before the bundle goes.
	parentRead chunkRecorder // of the contents
	clonesRead chunkRecorder // of the snapshot's memory, by trial clones
}

// openBundle goes on reading the bundle for as long as the container is open.
func openBundle(bundle *io.SectionReader, own warden.Account) (*container, error) {
	c := &container{original: bundle, contents: bundle}
	config, index, err := oci.ReadConfig(bundle)
	if err != nil {
		return nil, err
	}
	c.bundle = oci.Bundle{Config: config, Index: make(rootfs.Index, index.Size())}
	if _, err := io.ReadFull(index, c.bundle.Index); err != nil {
		return nil, err
	}
	c.index = c.bundle.Index
	if c.added, err = memfile.New("forktree-warmup-files", 0); err != nil {
		return nil, err
	}
	if err := c.edit(func(tree *rootfs.Tree) error { return c.prepare(tree, own) }); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// close may be called on nil.
func (c *container) close() {
	if c != nil {
		c.parentRead.stop()
		c.clonesRead.stop()
		c.added.Close()
	}
}

func (c *container) edit(change func(*rootfs.Tree) error) error {
	spool, err := memfile.New("forktree-spool", 0)
	if err != nil {
		return err
	}
	defer spool.Close()
	tree := c.index.Tree(c.contents, spool)
	if err := change(tree); err != nil {
		return err
	}
	if c.index, err = tree.Write(c.added); err != nil {
		return err
	}
	size, err := c.added.Seek(0, io.SeekCurrent)
	c.contents = join(c.original, c.original.Size(), io.NewSectionReader(c.added, 0, size))
	return err
}

// prepare settles who the server runs as, and makes its working folder and its Volumes.
func (c *container) prepare(tree *rootfs.Tree, own warden.Account) error {
	passwd, _ := tree.ReadFile("etc/passwd") // an image need not have these
	group, _ := tree.ReadFile("etc/group")
	who, err := user.GetExecUser(c.bundle.Config.User, &user.ExecUser{Home: "/"}, bytes.NewReader(passwd), bytes.NewReader(group))
	if err != nil {
		return fmt.Errorf("the image's User is %q: %w", c.bundle.Config.User, err)
	}
	if c.stopSignal, err = signal.ParseSignal(cmp.Or(c.bundle.Config.StopSignal, "TERM")); err != nil {
		return fmt.Errorf("the image's StopSignal is %q, which is no signal", c.bundle.Config.StopSignal)
	}
	for _, folder := range warden.ImageMounts {
		tree.MountPoint(folder)
	}
	if err := tree.MkdirAll(c.dir()); err != nil {
		return err
	}
	if c.volumes, err = makeVolumes(tree, c.bundle.Config); err != nil {
		return err
	}
	c.home, c.account = who.Home, warden.Account{UID: uint32(who.Uid), GID: uint32(who.Gid)}
	for _, id := range who.Sgids {
		c.account.Groups = append(c.account.Groups, uint32(id))
	}
	if who.Uid != 0 {
		return nil
	}
	// Root would be the machine's own. The function's user takes its place, and owns every file.
	c.account = own
	err = errors.Join(
		tree.WriteFile("etc/passwd", fmt.Appendf(ended(passwd), "function:x:%d:%d::%s:/bin/sh\n", c.account.UID, c.account.GID, c.home)),
		tree.WriteFile("etc/group", fmt.Appendf(ended(group), "function:x:%d:\n", c.account.GID)),
	)
	tree.Chown(c.account.UID, c.account.GID)
	return err
}

// ended returns a text that a line can be appended to.
func ended(text []byte) []byte {
	if len(text) > 0 && !bytes.HasSuffix(text, []byte("\n")) {
		return append(text, '\n')
	}
	return text
}

func (c *container) dir() string { return path.Join("/", c.bundle.Config.WorkingDir) }

// setDefaults replaces the variables that describe a jail with the image's own.
func (c *container) setDefaults(env map[string]string) {
	env["PATH"], env["HOME"] = standardPath, c.home
	delete(env, "LANG")
	for name, value := range oci.Variables(c.bundle.Config.Env) {
		if name != "PORT" { // the manifest's was chosen with this in view
			env[name] = value
		}
	}
}

// accountOr returns the function's own, unless its image names a user other than root. It may be called on nil.
func (c *container) accountOr(fn manifest.Function) warden.Account {
	if c == nil {
		return warden.AccountOf(fn.Name)
	}
	return c.account
}

// announce tells whoever deploys that the server starts, and how that differs from a container. It may be called on nil.
func (c *container) announce(fn manifest.Function, progress runtime.Progress) {
	if c != nil && c.account.UID == warden.AccountOf(fn.Name).UID {
		progress.Step("starting the server, not as the image's root but as an ordinary user that owns all its files")
	} else {
		progress.Step("starting the server")
	}
	if c != nil {
		progress.Step("its /tmp is a file system of its own, so a rename into or out of that fails with EXDEV; " +
			"TMPDIR under env can name another folder")
	}
}

// complete adds what the image says to the order that starts its server.
func (c *container) complete(order *warden.Order) {
	if len(order.Argv) == 0 {
		order.Argv = slices.Concat(c.bundle.Config.Entrypoint, c.bundle.Config.Cmd)
	}
	order.Dir, order.StopSignal = c.dir(), c.stopSignal
}

// recordParent returns the contents as a parent is to read them.
func (c *container) recordParent(contents io.ReaderAt) io.ReaderAt {
	c.parentRead.from = contents
	return &c.parentRead
}

// serve adds some of the jail's files to the image's, and mounts the result there. It reads what through returns for the contents.
func (c *container) serve(j *jail.Jail, paths []string, through func(io.ReaderAt) io.ReaderAt) error {
	err := c.edit(func(tree *rootfs.Tree) (err error) {
		for _, name := range paths {
			err = errors.Join(err, addFiles(tree, j.Root, name))
		}
		return err
	})
	if err != nil {
		return err
	}
	return rootfs.Serve(c.index, rootfs.InodeShift, through(c.contents), j.MountImage)
}

// addFiles copies a file or folder of the jail, if it exists.
func addFiles(tree *rootfs.Tree, jail *os.Root, top string) error {
	return fs.WalkDir(jail.FS(), top, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return ignoreMissing(err)
		}
		content, err := jail.ReadFile(name)
		if name == reseed.PreloadList {
			theirs, _ := tree.ReadFile(name) // few images have one
			content = append(content, theirs...)
		}
		return errors.Join(err, tree.WriteFile(name, content))
	})
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// keepChanges makes what the stopped parent has written part of the files.
func (c *container) keepChanges(j *jail.Jail, parent *jail.Cell, limit int64) error {
	changes, err := os.OpenRoot(parent.Path(warden.ImageChanges))
	if err != nil {
		return err
	}
	defer changes.Close()
	return c.edit(func(tree *rootfs.Tree) error {
		if err := tree.ApplyChanges(changes, limit); err != nil {
			return err
		}
		for _, folder := range warden.ImageMounts {
			tree.MountPoint(folder)
		}
		tree.Remove(warmupPath)
		if err := c.checkVolumesStayed(tree); err != nil {
			return err
		}
		return criu.RenameSockets(j.Root, func(name string) string {
			if c.restored { // CRIU has bound its older sockets by the jail's names
				name = serversName(name)
			}
			return jailsName(tree, name)
		})
	})
}

// jailsName turns the server's name for a socket into the jail's. A link on the way, such
// as /var/run, would lead elsewhere from there.
func jailsName(tree *rootfs.Tree, name string) string {
	if slices.ContainsFunc(warden.ImageMounts, func(folder string) bool { return strings.HasPrefix(name, folder+"/") }) {
		return name
	}
	if dir, err := tree.RealPath(path.Dir(name)); err == nil {
		name = path.Join(dir, path.Base(name))
	}
	return warden.ImageRoot + path.Clean(name)
}

// serversName turns the jail's name for a file into the server's.
func serversName(name string) string {
	if rest, ok := strings.CutPrefix(name, warden.ImageRoot+"/"); ok {
		return "/" + rest
	}
	return name
}
