package archive

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/murmur-search/murmur/internal/data/text"
)

type metaService struct {
	name  string
	files *regexp.Regexp
	// profileKey names its account in a profileFile.
	profileKey string
}

// metaServices may share one export. Each has its own audience, so only the first that is there is read.
var metaServices = []metaService{
	{"Threads", threadsFiles, "text_post_app_text_post_app_profile"},
	{"Instagram", regexp.MustCompile(`^(posts_\d+|reels)\.json$`), "profile_user"},
	{"Facebook", regexp.MustCompile(`^your_posts(__check_ins__photos_and_videos)?_\d+\.json$`), ""},
}

const profileFile = "personal_information.json"

var (
	threadsFiles = regexp.MustCompile(`^threads_and_replies\.json$`)
	profileFiles = regexp.MustCompile("^" + regexp.QuoteMeta(profileFile) + "$")
	// profileFolders are where exports have had that file, from their top.
	profileFolders = []string{
		".", "account_information", "personal_information", "personal_information/personal_information",
	}
	// unreadMetaFiles have captions, but do not tell those that still show from those that were archived or have expired.
	unreadMetaFiles = regexp.MustCompile(`^(posts|igtv_videos|stories)\.json$`)
)

func (r *reader) readMeta(name string) (found bool, err error) {
	for _, service := range metaServices {
		if found {
			err = r.warnOfService(service)
		} else {
			found, err = r.readMembers(name, service.files)
		}
		if err != nil {
			break
		}
	}
	return found, err
}

func (r *reader) warnOfService(service metaService) error {
	return r.archive(service.files, func(member string, _ io.Reader) error {
		private, err := r.isOfPrivateAccount(path.Base(member))
		advice := "To import them too, unpack the export and name " + text.Printable(path.Dir(member))
		if private {
			advice = "That account is private"
		}
		r.Warn(fmt.Sprintf("the posts of %s are not read. %s.", service.name, advice))
		return err
	})
}

// warnOfUnreadMeta names the files that were passed over, of a service that was read.
func (r *reader) warnOfUnreadMeta() error {
	warn := func(files *regexp.Regexp, advice string) error {
		return r.archive(files, func(member string, _ io.Reader) error {
			if name := path.Base(member); !slices.Contains(r.files, name) {
				r.Warn(fmt.Sprintf("the posts in %s are not read. %s.", name, advice))
			}
			return nil
		})
	}
	for _, service := range metaServices {
		if slices.ContainsFunc(r.files, service.files.MatchString) {
			return errors.Join(
				warn(service.files, "To import them too, name the export's folder"),
				warn(unreadMetaFiles, "That file does not show which of them are still public"))
		}
	}
	return nil
}

// isOfPrivateAccount is false also where the export lacks the profile, or is in another language than English.
// A file that has been renamed may be of any of the export's accounts.
func (r *reader) isOfPrivateAccount(file string) (bool, error) {
	if r.privateProfiles == nil {
		r.privateProfiles = map[string]bool{}
		if err := r.eachProfileFile(r.notePrivateProfiles); err != nil {
			return false, err
		}
	}
	for _, service := range metaServices {
		if service.files.MatchString(file) {
			return r.privateProfiles[service.profileKey], nil
		}
	}
	return len(r.privateProfiles) > 0, nil
}

func (r *reader) notePrivateProfiles(name string, content io.Reader) error {
	var profiles json.RawMessage
	if err := json.NewDecoder(newTextFile(name, content)).Decode(&profiles); err != nil {
		return damaged(name, err)
	}
	for _, profile := range cellsOf(profiles) {
		for _, setting := range profile.at("", "string_map_data").members() {
			if plainName(setting.name) == "privateaccount" && isYes(setting.at("value").value) {
				r.privateProfiles[profile.name] = true
			}
		}
	}
	return nil
}

// eachProfileFile also looks above the folder that was named, since an export has its profile in another branch.
func (r *reader) eachProfileFile(visit func(string, io.Reader) error) error {
	if err := r.around(profileFiles, visit); err != nil || r.folder == "" {
		return err
	}
	dir, err := filepath.Abs(r.folder)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for below := ""; err == nil && dir != below; below, dir = dir, filepath.Dir(dir) {
		for _, folder := range profileFolders {
			name := filepath.Join(dir, folder, profileFile)
			failure := withContent(name, func(content *bufio.Reader) error { return visit(name, content) })
			if !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}
