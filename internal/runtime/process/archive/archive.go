// Package archive carries folders as tar files: folders, regular files, pipes and
// both kinds of link, with their modes and exact times of modification. Neither
// direction can be led outside its folder by a name or a link.
package archive

import (
	"archive/tar"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"
)

// inodeRecord is the header record of the inode number that an entry should get.
const inodeRecord = "FORKTREE.ino"

type entry struct {
	name string
	info fs.FileInfo
	stat *syscall.Stat_t
}

// Pack writes what is under the named folders of root. It leaves out sockets and
// devices. amend, unless nil, may change each header.
func Pack(w io.Writer, root *os.Root, amend func(*tar.Header), folders ...string) error {
	entries, err := list(root, folders)
	if err != nil {
		return err
	}
	return pack(w, root, entries, writeWhole, func(header *tar.Header, _ entry) {
		if amend != nil {
			amend(header)
		}
	})
}

// PackOnly is Pack for the named entries, in which each folder comes before what it holds.
func PackOnly(w io.Writer, root *os.Root, amend func(*tar.Header), names []string) error {
	var entries []entry
	for _, name := range names {
		info, err := root.Lstat(name)
		if err != nil {
			return err
		}
		entries = appendEntry(entries, name, info)
	}
	return pack(w, root, entries, writeWhole, func(header *tar.Header, _ entry) { amend(header) })
}

// PackInUse is Pack for a whole tmpfs whose files a program has been using. It keeps holes, and adds times
// of access and inode numbers, by which SQLite and others tell that a file has been
// replaced. A new tmpfs numbers its files in turn, so they are packed in that order.
// It fails once it has found more than limit bytes of data.
func PackInUse(w io.Writer, root *os.Root, limit int64) error {
	entries, err := list(root, []string{"."})
	if err != nil {
		return err
	}
	// A folder that is newer than what it holds must come early, and loses its number.
	turns := map[string]uint64{}
	for _, e := range slices.Backward(entries) {
		parent := path.Dir(e.name)
		turns[e.name] = min(cmp.Or(turns[e.name], e.stat.Ino), e.stat.Ino)
		turns[parent] = min(cmp.Or(turns[parent], turns[e.name]), turns[e.name])
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(turns[a.name], turns[b.name]) })
	return pack(w, root, entries, (&holeKeeper{left: limit}).write, func(header *tar.Header, e entry) {
		header.AccessTime, header.PAXRecords = time.Unix(e.stat.Atim.Unix()), map[string]string{}
		if turns[e.name] == e.stat.Ino {
			header.PAXRecords[inodeRecord] = fmt.Sprint(e.stat.Ino)
		}
	})
}

// list puts each folder before what it holds.
func list(root *os.Root, folders []string) (entries []entry, err error) {
	for _, folder := range folders {
		err := Walk(root, folder, MaxListing, func(name string, info fs.FileInfo) error {
			entries = appendEntry(entries, name, info)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// appendEntry leaves out what an archive cannot hold.
func appendEntry(entries []entry, name string, info fs.FileInfo) []entry {
	if name == "." || info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink|fs.ModeNamedPipe) != 0 {
		return entries
	}
	return append(entries, entry{name, info, info.Sys().(*syscall.Stat_t)})
}

// A fileWriter writes the entry of a regular file that is not empty.
type fileWriter func(*tar.Writer, *tar.Header, *os.File) error

func pack(w io.Writer, root *os.Root, entries []entry, write fileWriter, amend func(*tar.Header, entry)) (err error) {
	out := tar.NewWriter(w)
	names := map[[2]uint64]string{} // the first of each file
	for _, e := range entries {
		// Only this format keeps fractions of a second.
		header := &tar.Header{Format: tar.FormatPAX, Name: e.name, Mode: int64(e.stat.Mode & 0o7777), ModTime: e.info.ModTime()}
		switch file := [2]uint64{e.stat.Dev, e.stat.Ino}; {
		case e.info.IsDir():
			header.Typeflag = tar.TypeDir
		case names[file] != "":
			header.Typeflag, header.Linkname = tar.TypeLink, names[file]
		case e.info.Mode().IsRegular():
			header.Typeflag, header.Size, names[file] = tar.TypeReg, e.info.Size(), e.name
		case e.info.Mode()&fs.ModeNamedPipe != 0:
			header.Typeflag = tar.TypeFifo
		default:
			header.Typeflag = tar.TypeSymlink
			if header.Linkname, err = root.Readlink(e.name); err != nil {
				return err
			}
		}
		amend(header, e)
		if err := writeEntry(out, root, header, write); err != nil {
			return err
		}
	}
	return out.Close()
}

func writeEntry(out *tar.Writer, root *os.Root, header *tar.Header, write fileWriter) error {
	if header.Size == 0 {
		return out.WriteHeader(header)
	}
	file, err := Open(root, header.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	return write(out, header, file)
}

func writeWhole(out *tar.Writer, header *tar.Header, file *os.File) error {
	if err := out.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.CopyN(out, io.NewSectionReader(file, 0, header.Size), header.Size)
	return err
}
