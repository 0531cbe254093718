package snapshot

import "lukechampine.com/blake3"

const hashSize = 32

type digest = [hashSize]byte

// hash starts no goroutines at a chunk's size. A leaf's input is 69 bytes and an
// inner node's is 64, so neither can pass for the other.
func hash(b []byte) digest { return blake3.Sum256(b) }

func innerHash(left, right digest) digest {
	var pair [2 * hashSize]byte
	copy(pair[:], left[:])
	copy(pair[hashSize:], right[:])
	return hash(pair[:])
}

// A tree is a perfect binary tree in heap order: the root is node 1, and the
// leaves are the second half. Leaves past the last chunk are zero.
type tree []digest

func newTree(leaves []digest, depth int) tree {
	t := make(tree, 2<<depth)
	copy(t[len(t)/2:], leaves)
	for n := len(t)/2 - 1; n >= 1; n-- {
		t[n] = innerHash(t[2*n], t[2*n+1])
	}
	return t
}

func (t tree) root() digest { return t[1] }

// appendProof appends the siblings on the path from a leaf up to the root.
func (t tree) appendProof(dst []byte, index int) []byte {
	for n := len(t)/2 + index; n > 1; n /= 2 {
		dst = append(dst, t[n^1][:]...)
	}
	return dst
}

// rootOf returns the root that a leaf and its proof lead to.
func rootOf(node digest, index int, proof []byte) digest {
	for ; len(proof) > 0; proof, index = proof[hashSize:], index/2 {
		if sibling := digest(proof); index%2 == 0 {
			node = innerHash(node, sibling)
		} else {
			node = innerHash(sibling, node)
		}
	}
	return node
}
