package main

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

// reprice takes lines of an offer's number and its new price in cents. After an
// error nothing is published, so it need not undo the lines before.
func (s *shop) reprice(list []byte) error {
	for line := range bytes.Lines(list) {
		left, right, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		if len(left) == 0 {
			continue
		}
		i, badOffer := strconv.ParseUint(string(left), 10, 64)
		cents, badPrice := strconv.ParseUint(string(right), 10, 32)
		if errors.Join(badOffer, badPrice) != nil || i >= s.offers {
			return fmt.Errorf("%.40q is not an offer below %d, a space and a price in cents", bytes.TrimSpace(line), s.offers)
		}
		s.find(i).priceCents = cents
	}
	return nil
}
