//go:build !wasip1

package postgres

import "errors"

func askNode([]byte, uint32) ([]byte, error) {
	return nil, errors.New("this driver works only inside forktree; in tests, open the database with another")
}
