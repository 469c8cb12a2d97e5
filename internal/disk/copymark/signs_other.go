//go:build !linux

package copymark

import "os"

func prime(*os.File) signs { return signs{} }

func signsOf(_, _ string) signs { return signs{} }
