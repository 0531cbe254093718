package warden

import "os"

// A FilePart is some of a container image's file. No link leads to its name.
type FilePart struct {
	Name         Path
	Offset, Size int64
}

// readAhead brings the parts into the kernel's cache, which all cells of a jail share. What fails is left for the server to read.
func readAhead(parts []FilePart) {
	var scratch []byte
	for _, part := range parts {
		if file, err := os.Open(ImageFiles + string(part.Name)); err == nil {
			scratch = append(scratch[:0], make([]byte, part.Size)...)
			_, _ = file.ReadAt(scratch, part.Offset)
			file.Close()
		}
	}
}
