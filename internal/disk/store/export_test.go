package store

import "iter"

// Package simdisk imports this one, so the tests here get it by way of simulated_test.go.
var (
	// Simulated makes a disk, and returns the function that opens it.
	Simulated func() (open func() Store)
	Load      func(Store, Table, iter.Seq2[[]byte, []byte]) error
)

type Model = model

var (
	Must, WantError, WantContents, WantShrinks = must, wantError, wantContents, wantShrinks
	Put, Remove, Numbered, NumberedModel       = put, remove, numbered, numberedModel
)
