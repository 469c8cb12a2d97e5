package text

import "bytes"

// dropVersions returns a reading of a folded post in which "#web3.0" is "#web3", or nil if it has no such hashtag.
// A query cannot list every number that may follow its own. A bare number, as in "#1,200", is left whole.
func dropVersions(folded []byte) (short []byte) {
	if bytes.IndexByte(folded, '#') < 0 || decimalSign(folded) < 0 {
		return nil
	}
	for _, t := range scan(make([]token, 0, usualTokens), folded) {
		tag := t.tagIn(folded)
		end := decimalSign(tag)
		if end < 0 || !t.isHashtag(folded) || len(bytes.Trim(tag[:end], "#0123456789")) == 0 {
			continue
		}
		if short == nil {
			short = append(short, folded...)
		}
		for i := t.tagStart + end; i < t.tagEnd; i++ {
			short[i] = ' '
		}
	}
	return short
}

// decimalSign returns the offset of the first dot or comma between two digits, or -1.
func decimalSign(s []byte) int {
	for i := 1; i < len(s); i++ {
		if (s[i] == '.' || s[i] == ',') && isDigit(s, i-1) && isDigit(s, i+1) {
			return i
		}
	}
	return -1
}
