package network

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A joint signature is the half-aggregation of Ed25519 signatures by Chalkias, Garillot, Kondi and Nikolaenko
// ("Non-interactive half-aggregation of EdDSA and variants of Schnorr signatures", CT-RSA 2021):
//
//	R of each signature (32) | the sum of their s, each weighted by a hash of all keys, all R, the message and its place (32)
//
// Anyone can make one from the signatures. Four take 160 bytes for 256.

const half = ed25519.SignatureSize / 2

// Join returns the joint signature of a message, given each key's own, or nil if those are malformed.
func Join[Key ~[32]byte](keys []Key, message []byte, signatures [][]byte) (joint []byte) {
	if len(signatures) != len(keys) || slices.ContainsFunc(signatures, func(s []byte) bool { return len(s) != ed25519.SignatureSize }) {
		return nil
	}
	for _, signature := range signatures {
		joint = append(joint, signature[:half]...)
	}
	sum := scalar.New()
	for i, weight := range weights(keys, message, joint) {
		s, err := scalar.NewFromCanonicalBytes(signatures[i][half:])
		if err != nil {
			return nil
		}
		sum.Add(sum, s.Mul(s, weight))
	}
	encoded, _ := sum.MarshalBinary() // never fails
	return append(joint, encoded...)
}

// VerifyJoint reports whether every key has signed the message. It multiplies by the cofactor,
// so that it takes whatever was joined from signatures that pass Verify.
func VerifyJoint[Key ~[32]byte](keys []Key, message, joint []byte) bool {
	if len(keys) == 0 || len(joint) != (len(keys)+1)*half {
		return false
	}
	nonces := joint[:len(keys)*half]
	sum, err := scalar.NewFromCanonicalBytes(joint[len(nonces):])
	if err != nil {
		return false
	}
	scalars, points := []*scalar.Scalar{sum.Neg(sum)}, []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT}
	for i, weight := range weights(keys, message, nonces) {
		nonce, key := nonces[i*half:][:half], [32]byte(keys[i])
		r, a := pointOf(nonce), pointOf(key[:])
		if r == nil || a == nil || a.IsSmallOrder() {
			return false
		}
		challenge := hashToScalar(nonce, key[:], message)
		scalars, points = append(scalars, weight, challenge.Mul(challenge, weight)), append(points, r, a)
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points).IsSmallOrder()
}

func weights[Key ~[32]byte](keys []Key, message, nonces []byte) []*scalar.Scalar {
	all := append([]byte("murmur joint\x00"), byte(len(keys)))
	for _, key := range keys {
		all = append(all, key[:]...)
	}
	digest, weights := sha512.Sum512(slices.Concat(all, nonces, message)), make([]*scalar.Scalar, len(keys))
	for i := range weights {
		weights[i] = hashToScalar(digest[:], []byte{byte(i)})
	}
	return weights
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	s, _ := scalar.NewFromBytesModOrderWide(digest[:]) // fails only for another length
	return s
}

func pointOf(encoded []byte) *curve.EdwardsPoint {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(encoded))
	if err != nil {
		return nil
	}
	return point
}
