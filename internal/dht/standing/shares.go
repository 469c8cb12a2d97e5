package standing

// The shares of a baseline, in percent. A Whole share and a majority overlap by 12 points, which is
// what liars, copies, old disks and the errors of a sample have to make up before an answer can be wrong.
const (
	wholeShare = 62
	// largeShare is the Whole share where no Split side saves. Two of those overlap by 16 points.
	largeShare = 58
	// ampleShare leaves no majority to the rest, even if they have dropped half of the baseline.
	ampleShare = 75
	// manyShare is more voters than liars are taken to be.
	manyShare = 28
)

func reaches(share, votes, total int) bool { return 100*votes >= share*total }

// judge gives the level of a side that holds some of total votes. At most one side has a level.
func judge(votes, total int) Level { return judgeBy(wholeShare, votes, total) }

func judgeBy(share, votes, total int) Level {
	switch {
	case 2*votes <= total:
		return CutOff
	case reaches(share, votes, total) || total-votes <= 2:
		return Whole
	default:
		return Split
	}
}

// spares reports whether votes are a Whole share that has two members in common with every majority.
// Two of three, and three of five, have only one.
func spares(votes, total int) bool { return sparesBy(wholeShare, votes, total) }

func sparesBy(share, votes, total int) bool {
	return reaches(share, votes, total) && votes > (total+1)/2
}
