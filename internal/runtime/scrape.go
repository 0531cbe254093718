package runtime

import "time"

// A Scraper is an Instance that can be asked for its metrics with no harm from a failure.
type Scraper interface {
	// Scrape is Invoke with limits of its own. No error speaks against the instance.
	Scrape(request []byte, maxBytes int64, deadline time.Time) ([]byte, error)
}
