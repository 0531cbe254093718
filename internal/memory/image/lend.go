package image

import (
	"context"
	"fmt"
)

// WithMemory lends the nth chunk of the memory to use, uncompressed. If the
// chunk is not here it is asked for, like one that a clone has faulted on.
func (img *Image) WithMemory(ctx context.Context, n int, use func(plain []byte)) error {
	i := img.manifest.CodeChunks() + n
	if n < 0 || i >= img.manifest.Chunks() {
		return fmt.Errorf("the image's memory has no chunk %d", n)
	}
	if err := img.await(ctx, i); err != nil {
		return err
	}
	if err := img.hold(); err != nil {
		return err
	}
	defer img.release()
	region, offset, size := img.locate(i)
	use(region.mem[offset:][:size])
	return nil
}

func (img *Image) await(ctx context.Context, i int) error {
	if img.Want(i) {
		return nil
	}
	arrivals := img.follow(&img.arrivals, i)
	defer arrivals.Close()
	for !img.Has(i) {
		select {
		case <-arrivals.More():
		case <-img.lost:
			return img.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
