package report

import "io"

// HTML renders report.html.
func (r *Report) HTML() ([]byte, error) { return nil, nil }

// WriteLoadChart writes offered against answered load as a standalone SVG,
// with one panel for each report.
func WriteLoadChart(w io.Writer, reports ...*Report) error { return nil }
