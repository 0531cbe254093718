package runtime

// A Note tells whoever deploys of a step that is under way, or warns them.
type Note struct {
	Text        string
	Warning     bool
	Done, Total int64 // Total is zero when it is unknown
}

func (n Note) String() string {
	if n.Warning {
		return "warning: " + n.Text
	}
	return n.Text
}

// A Progress hears a deploy's notes, from any goroutine. A nil one drops them.
type Progress func(Note)

// Step says that a step has begun.
func (p Progress) Step(text string) { p.send(Note{Text: text}) }

// Count says how far a step has got.
func (p Progress) Count(text string, done, total int64) {
	p.send(Note{Text: text, Done: done, Total: total})
}

// Warn says what is wrong, but does not fail the deploy.
func (p Progress) Warn(text string) { p.send(Note{Text: text, Warning: true}) }

// Redacted passes each text through redact first.
func (p Progress) Redacted(redact func(string) string) Progress {
	return func(note Note) {
		note.Text = redact(note.Text)
		p.send(note)
	}
}

func (p Progress) send(note Note) {
	if p != nil {
		p(note)
	}
}
