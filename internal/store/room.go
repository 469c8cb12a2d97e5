package store

import "errors"

// UpdateFromReserve makes an update that a full disk must not stop.
func UpdateFromReserve(s Store, f func(Writer) error) error {
	fromReserve := func(w Writer) error {
		w.UseReserve()
		return f(w)
	}
	err := s.Update(fromReserve)
	if errors.Is(err, ErrFull) {
		err = s.Update(fromReserve) // the commit that first meets a full disk fails, and frees the reserve
	}
	return err
}

func (c *committer) Full() bool {
	wanted := c.refused.Load()
	if wanted == 0 {
		return false
	}
	return c.alone(func() error {
		if c.closed {
			return nil
		}
		tx, err := c.Begin()
		if err != nil {
			return nil // Check reports that.
		}
		defer tx.Abort()
		if !tx.Fits(wanted, false) {
			return ErrFull
		}
		c.refused.Store(0)
		return nil
	}) != nil
}
