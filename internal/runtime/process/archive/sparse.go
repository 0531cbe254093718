package archive

import (
	"archive/tar"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Package tar cannot write a file with holes. So one is an entry of a type of our own, which earlier
// versions refuse. Its content is its runs of data, each after its place, and a record has its length.
const (
	typeSparse   = 'H'
	lengthRecord = "FORKTREE.length"
)

type run struct{ Offset, Length int64 }

var runBytes = int64(binary.Size(run{}))

// A holeKeeper writes the entries of regular files.
type holeKeeper struct {
	left int64 // bytes of data that it may still find
}

func (k *holeKeeper) dataRuns(file *os.File, length int64) (runs []run, err error) {
	for at := int64(0); at < length; {
		start, err := unix.Seek(int(file.Fd()), at, unix.SEEK_DATA)
		if err == unix.ENXIO { // the rest is a hole
			break
		}
		if err == nil {
			at, err = unix.Seek(int(file.Fd()), start, unix.SEEK_HOLE)
		}
		if err != nil {
			return nil, err
		}
		if at < 0 || at > length { // the last page of the longest file ends past what an offset holds
			at = length
		}
		if k.left -= at - start; k.left < 0 || at <= start {
			return nil, errors.New("it holds more than its limit on memory allows, or is being changed")
		}
		runs = append(runs, run{start, at - start})
	}
	return runs, nil
}

func (k *holeKeeper) write(out *tar.Writer, header *tar.Header, file *os.File) error {
	runs, err := k.dataRuns(file, header.Size)
	if err != nil {
		return err
	}
	if len(runs) == 1 && runs[0].Length == header.Size {
		return writeWhole(out, header, file)
	}
	header.Typeflag, header.PAXRecords[lengthRecord], header.Size = typeSparse, fmt.Sprint(header.Size), 0
	for _, r := range runs {
		header.Size += runBytes + r.Length
	}
	if err := out.WriteHeader(header); err != nil {
		return err
	}
	for _, r := range runs {
		if err := binary.Write(out, binary.LittleEndian, r); err != nil {
			return err
		}
		if _, err := io.CopyN(out, io.NewSectionReader(file, r.Offset, r.Length), r.Length); err != nil {
			return err
		}
	}
	return nil
}

func readWithHoles(file *os.File, header *tar.Header, content io.Reader) error {
	length, err := strconv.ParseInt(header.PAXRecords[lengthRecord], 10, 64)
	if err == nil {
		err = file.Truncate(length)
	}
	for err == nil {
		var r run
		if err = binary.Read(content, binary.LittleEndian, &r); err == io.EOF {
			return nil
		} else if err == nil {
			_, err = io.CopyN(io.NewOffsetWriter(file, r.Offset), content, r.Length)
		}
	}
	return err
}
