package plot

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Percent is Rounded, with the sign.
func Percent(x float64) string { return Rounded(x) + "%" }

// Rounded keeps three significant digits, and all of a larger whole number's.
// A small loss thus never shows as none.
func Rounded(x float64) string {
	if math.Abs(x) >= 1000 {
		return Grouped(int64(math.Round(x)))
	}
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64)
	return strconv.FormatFloat(x, 'f', -1, 64)
}

// Grouped writes a count with commas between its thousands.
func Grouped(n int64) string {
	if n < 1000 {
		return strconv.FormatInt(n, 10)
	}
	return fmt.Sprintf("%s,%03d", Grouped(n/1000), n%1000)
}

// Some lists the first few names.
func Some(names []string) string {
	const most = 6
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}
