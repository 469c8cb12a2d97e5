//go:build !labruntime

package virtual

func (Options) apply() {}
