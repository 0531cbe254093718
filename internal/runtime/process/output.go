package process

import (
	"bytes"
	"log/slog"
	"sync"
)

type output struct {
	mu   sync.Mutex
	log  *slog.Logger
	tail []byte
}

func (o *output) Write(text []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.log.Info("function output", "line", string(bytes.TrimSpace(text[:min(len(text), 1024)])))
	o.tail = append(o.tail, text...)
	o.tail = o.tail[max(0, len(o.tail)-1024):]
	return len(text), nil
}

func (o *output) lastWords() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return string(bytes.TrimSpace(o.tail))
}
