package archive

import (
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A large archive keeps its posts in several files. A member who has only some of them read must be told.

var (
	listedFiles   = regexp.MustCompile(postFiles.String() + "|" + accountFiles.String() + `|^manifest\.js$`)
	manifestEntry = regexp.MustCompile(`"fileName"\s*:\s*"[^"]*?([\w-]+\.js)"`)
	numberedPart  = regexp.MustCompile(`^(.+)-part(\d{1,3})\.js$`)
)

// warnOfUnread names the files that the archive should have and lacks, and those of its posts that were passed over.
func (r *reader) warnOfUnread() error {
	if len(r.tweetFiles) == 0 {
		return r.warnOfUnreadMeta()
	}
	expected, present := map[string]bool{}, map[string]bool{}
	var unread []string
	err := r.archive(listedFiles, func(name string, content io.Reader) error {
		name = path.Base(name)
		present[name] = true
		if strings.HasPrefix(name, "tweet") && !slices.Contains(r.tweetFiles, name) {
			unread = append(unread, name)
		}
		others, err := filesImpliedBy(name, content)
		for _, other := range others {
			expected[other] = true
		}
		return err
	})
	if len(unread) > 0 {
		r.Warn(fmt.Sprintf("the tweets in %s are not read. To import them too, name the archive's folder.",
			strings.Join(unread, ", ")))
	}
	maps.DeleteFunc(expected, func(name string, _ bool) bool { return present[name] || !listedFiles.MatchString(name) })
	if len(expected) > 0 {
		r.Warn(fmt.Sprintf("the archive lacks %s. If it came in several downloads, unpack them all into one folder.",
			strings.Join(slices.Sorted(maps.Keys(expected)), ", ")))
	}
	return err
}

// filesImpliedBy returns the files that a manifest lists, or the parts that come before a numbered one.
func filesImpliedBy(name string, content io.Reader) (names []string, err error) {
	if name == "manifest.js" {
		manifest, err := io.ReadAll(io.LimitReader(newTextFile(name, content), maxRecordBytes/2))
		for _, entry := range manifestEntry.FindAllSubmatch(manifest, -1) {
			names = append(names, string(entry[1]))
		}
		return names, err
	}
	if parts := numberedPart.FindStringSubmatch(name); parts != nil {
		last, _ := strconv.Atoi(parts[2]) // it is digits
		for n := range last {
			names = append(names, strings.Replace(fmt.Sprintf("%s-part%d.js", parts[1], n), "-part0", "", 1))
		}
	}
	return names, nil
}
