package image

// CopyInto fills the start of any shared mapping in the way an image does.
func CopyInto(mapping, data []byte) error {
	r := &region{mem: mapping}
	if err := r.openFiller(); err != nil {
		return err
	}
	return r.copyPages(0, data)
}
