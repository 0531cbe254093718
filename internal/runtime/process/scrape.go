package process

import (
	"context"
	"time"
)

// Scrape implements runtime.Scraper.
func (in *instance) Scrape(request []byte, maxBytes int64, deadline time.Time) ([]byte, error) {
	if err := in.begin(); err != nil {
		return nil, err
	}
	defer in.finish()
	c := in.client
	c.maxBodyBytes, c.skims = maxBytes, false
	response, _, err := c.do(context.Background(), nil, request, deadline)
	return response, in.output.RedactError(err)
}
