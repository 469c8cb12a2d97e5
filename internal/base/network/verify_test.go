package network

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// standardRule is what Verify must compute, written with other libraries.
func standardRule(pub, msg, sig []byte) bool {
	point, err := new(edwards25519.Point).SetBytes(pub)
	return err == nil && bytes.Equal(point.Bytes(), pub) &&
		point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0 && ed25519.Verify(pub, msg, sig)
}

func scalarOf(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(sum[:])
	return s
}

// plus adds to a number of 32 bytes, lowest first.
func plus(number []byte, addend *big.Int) []byte {
	sum := slices.Clone(number)
	slices.Reverse(sum)
	new(big.Int).Add(new(big.Int).SetBytes(sum), addend).FillBytes(sum)
	slices.Reverse(sum)
	return sum
}

// encodings returns every way to write secret*B + T, for each of the eight points T of small order.
func encodings(secret *edwards25519.Scalar) (all [][]byte) {
	order8, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	step, _ := new(edwards25519.Point).SetBytes(order8)
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	point := new(edwards25519.Point).ScalarBaseMult(secret)
	for range 8 {
		y := point.Add(point, step).Bytes()
		y[31] &= 0x7f
		for _, candidate := range [][]byte{y, plus(y, prime)} {
			for _, sign := range []byte{0, 0x80} {
				encoded := append(slices.Clone(candidate[:31]), candidate[31]&0x7f|sign)
				if p, err := new(edwards25519.Point).SetBytes(encoded); err == nil && p.Equal(point) == 1 {
					all = append(all, encoded)
				}
			}
		}
	}
	return all
}

// These are the signatures on which Ed25519 libraries are known to differ.
func TestVerifyAgreesWithTheStandardLibraryOnCraftedSignatures(t *testing.T) {
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	zero, verdicts := edwards25519.NewScalar(), map[bool]int{}
	if n := len(encodings(zero)); n != 14 {
		t.Fatalf("the points of small order have 14 encodings, not %d", n)
	}
	for round := range byte(4) {
		msg := []byte{round}
		for _, secret := range []*edwards25519.Scalar{zero, scalarOf(msg, []byte("key"))} {
			for _, nonce := range []*edwards25519.Scalar{zero, scalarOf(msg, []byte("nonce"))} {
				for _, pub := range encodings(secret) {
					for _, r := range encodings(nonce) {
						s := edwards25519.NewScalar().MultiplyAdd(scalarOf(r, pub, msg), secret, nonce).Bytes()
						for _, sig := range [][]byte{slices.Concat(r, s), slices.Concat(r, plus(s, order))} {
							want := standardRule(pub, msg, sig)
							if verdicts[want]++; Verify(pub, msg, sig) != want {
								t.Fatalf("key %x, message %x, signature %x: want %v", pub, msg, sig, want)
							}
						}
					}
				}
			}
		}
	}
	if verdicts[true] < 32 || verdicts[false] < 32 {
		t.Fatalf("too few of one verdict: %v", verdicts)
	}
}

func signedSample(seed byte) (pub, msg, sig []byte) {
	random, msg := rand.NewChaCha8([32]byte{seed}), make([]byte, 200)
	_, _ = random.Read(msg)
	key := ed25519.NewKeyFromSeed(msg[:ed25519.SeedSize])
	return key[ed25519.SeedSize:], msg, ed25519.Sign(key, msg)
}

func FuzzVerify(f *testing.F) {
	for seed := range byte(100) {
		pub, msg, sig := signedSample(seed)
		f.Add(pub, msg, sig)
		f.Add(pub[:seed%33], msg, sig[:seed%65])
	}
	f.Fuzz(func(t *testing.T, pub, msg, sig []byte) {
		if want := standardRule(pub, msg, sig); Verify(pub, msg, sig) != want {
			t.Fatalf("want %v", want)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	pub, msg, sig := signedSample(1)
	for name, verify := range map[string]func(pub, msg, sig []byte) bool{"ours": Verify, "standard": standardRule} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				verify(pub, msg, sig)
			}
		})
	}
}

func TestSignGivesTheStandardSignature(t *testing.T) {
	for i := range 50 {
		seed := sha512.Sum512_256([]byte{byte(i)})
		key, msg := ed25519.NewKeyFromSeed(seed[:]), bytes.Repeat(seed[:], i)
		if !bytes.Equal(Sign(key, msg), ed25519.Sign(key, msg)) {
			t.Errorf("they differ for seed %x", seed)
		}
	}
}
