package image

import "unsafe"

// CopyInto fills the start of any shared mapping in the way an image does.
func CopyInto(mapping, data []byte) error {
	uffd, err := register(uintptr(unsafe.Pointer(&mapping[0])), int64(len(mapping)), GuardHoles)
	if err != nil {
		return err
	}
	return copyPages(uffd, mapping, data)
}
