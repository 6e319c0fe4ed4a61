# The followers cannot hear each other, so one must go. Which is the better to keep changes
# every 3 s, with a link to the only witness. That must not put it off for ever.
The cluster is down to ash, chi, dal and den. Chi takes the lead.
The link from ash to den flaps, 3 s down and 3 s up.
Ash is cut off from dal.
Within 12 s, two sites vote.
