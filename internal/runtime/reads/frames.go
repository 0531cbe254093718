package reads

// frames cuts one direction of a connection into the units of a protocol, each a header and a body.
type frames struct {
	headerBytes int
	bodyBytes   func(header []byte) int
	kept        int // of a body's bytes

	frame []byte
	left  int // of its body
}

// scan calls whole with the beginning of each frame that data completes.
func (f *frames) scan(data []byte, whole func(frame []byte)) {
	for len(data) > 0 {
		if lacking := f.headerBytes - len(f.frame); lacking > 0 {
			n := min(lacking, len(data))
			if f.frame, data = append(f.frame, data[:n]...), data[n:]; n < lacking {
				return
			}
			f.left = f.bodyBytes(f.frame)
		}
		n := min(f.left, len(data))
		f.frame = append(f.frame, data[:min(n, f.headerBytes+f.kept-len(f.frame))]...)
		if data, f.left = data[n:], f.left-n; f.left == 0 {
			whole(f.frame)
			f.frame = f.frame[:0]
		}
	}
}

func (f *frames) midway() bool { return len(f.frame) > 0 }
