package archive

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// A container calls visit for each of its files whose base name is wanted.
// It can be walked again, also from inside a walk.
type container func(wanted *regexp.Regexp, visit func(name string, content io.Reader) error) error

var postFiles = regexp.MustCompile(`^(outbox\.json|tweets?(-part\d+)?\.js)$`)

// archiveDepth reaches "twitter-2024/data/tweets.js", and no further into a member's files.
const archiveDepth = 3

func (r *reader) readPath(name string) error {
	info, err := os.Stat(name)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		r.folder = name
		return r.readArchive(name, func(depth int) container { return folder(os.DirFS(name), depth) })
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file: an import reads its input twice, so save it first", name)
	}
	return withContent(name, func(content *bufio.Reader) error {
		const tarMagicAt = 257
		head, _ := content.Peek(512) // a failed read shows again when the content is read
		switch {
		case isCAR(head):
			return r.readCAR(name, content)
		case bytes.HasPrefix(head, []byte("PK\x03\x04")):
			return r.readZip(name)
		case len(head) > tarMagicAt && bytes.HasPrefix(head[tarMagicAt:], []byte("ustar")) && bytes.Contains(head, []byte{0}):
			return r.readArchive(name, func(depth int) container { return tarFile(name, depth) })
		}
		r.folder = filepath.Dir(name)
		r.archive = folder(os.DirFS(r.folder), 1)
		r.around = r.archive
		if err := r.readFile(name, content); err != nil {
			return err
		}
		return r.warnOfUnread()
	})
}

// withContent opens a file, and unpacks it if it is gzipped.
func withContent(name string, use func(*bufio.Reader) error) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	content := bufio.NewReader(file)
	if magic, _ := content.Peek(2); string(magic) == "\x1f\x8b" {
		unpacked, err := gzip.NewReader(content)
		if err != nil {
			return damaged(name, err)
		}
		content = bufio.NewReader(unpacked)
	}
	return use(content)
}

func damaged(name string, cause error) error {
	return fmt.Errorf("%s is damaged or was not downloaded in full: %w", name, cause)
}

func (r *reader) readZip(name string) error {
	files, err := zip.OpenReader(name)
	if err != nil {
		return damaged(name, err)
	}
	defer files.Close()
	for _, sign := range []string{"xl/workbook.xml", "content.xml"} {
		if _, err := fs.Stat(files, sign); err == nil {
			return fmt.Errorf("%s is a spreadsheet: save it as CSV in UTF-8", name)
		}
	}
	return r.readArchive(name, func(depth int) container { return folder(files, depth) })
}

func (r *reader) readArchive(name string, downTo func(depth int) container) error {
	r.archive, r.around = downTo(archiveDepth), downTo(archiveDepth+1)
	found, err := r.readMembers(name, postFiles)
	if err == nil && !found {
		found, err = r.readMeta(name)
	}
	if err == nil && !found {
		err = fmt.Errorf("%s holds neither Mastodon's outbox.json nor Twitter's tweets.js nor posts of Meta's in JSON, "+
			"which you must choose in place of HTML: name the file with the posts itself", name)
	}
	if err != nil {
		return err
	}
	return r.warnOfUnread()
}

// readMembers reads some files of the archive, which must be in one folder.
func (r *reader) readMembers(name string, wanted *regexp.Regexp) (found bool, err error) {
	first := ""
	err = r.archive(wanted, func(member string, content io.Reader) error {
		if first == "" {
			first = member
		}
		if path.Dir(member) != path.Dir(first) {
			return fmt.Errorf("%s holds more than one archive (%s and %s): import one at a time", name, first, member)
		}
		return r.readFile(member, content)
	})
	return first != "", err
}

func folder(files fs.FS, depth int) container {
	return func(wanted *regexp.Regexp, visit func(string, io.Reader) error) error {
		return fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && name != "." && strings.Count(name, "/")+1 >= depth:
				return fs.SkipDir
			case entry.IsDir() || !wanted.MatchString(entry.Name()):
				return nil
			}
			file, err := files.Open(name)
			if err != nil {
				return err
			}
			defer file.Close()
			return visit(name, file)
		})
	}
}

func tarFile(name string, depth int) container {
	return func(wanted *regexp.Regexp, visit func(string, io.Reader) error) error {
		return withContent(name, func(content *bufio.Reader) error {
			for members := tar.NewReader(content); ; {
				header, err := members.Next()
				if errors.Is(err, io.EOF) {
					// gzip checks its sum only at the very end.
					if _, err = io.Copy(io.Discard, content); err == nil {
						return nil
					}
				}
				if err != nil {
					return damaged(name, err)
				}
				member := path.Clean(header.Name)
				tooDeep := strings.Count(member, "/") >= depth
				if header.Typeflag != tar.TypeReg || tooDeep || !wanted.MatchString(path.Base(member)) {
					continue
				}
				if err := visit(member, members); err != nil {
					return err
				}
			}
		})
	}
}
