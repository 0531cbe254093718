package snapshot

import (
	"encoding/binary"
	"slices"
)

// A Layer is where the files from one layer of a container image lie in a snapshot's memory.
type Layer struct {
	Digest     ID // the SHA-256 of the layer's tar file, which the node has checked
	Start, End int64
}

// layers returns those that a list's manifest names.
func (m Manifest) layers() []Layer {
	if _, _, isPatch := m.PatchEnds(); !isPatch {
		return nil
	}
	layers := make([]Layer, len(m.State[patchEndsSize:])/binary.Size(Layer{}))
	_, _ = binary.Decode(m.State[patchEndsSize:], binary.BigEndian, layers) // the bytes suffice
	return layers
}

// CommonLayers returns the chunks of m that hold nothing but the files of layers which
// another snapshot has too. It takes the manifests of the two snapshots' lists.
func (m Manifest) CommonLayers(list, othersList Manifest) (common []Range) {
	others := othersList.layers()
	for _, l := range list.layers() {
		if slices.ContainsFunc(others, func(other Layer) bool { return other.Digest == l.Digest }) {
			common = append(common, Range{First: m.CodeChunks() + chunksIn(l.Start), End: m.CodeChunks() + int(l.End/ChunkSize)})
		}
	}
	return common
}
