# This is the price of the panel's two votes. The last site pays it too.

Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
For every two of the witnesses, called X:
X die at once. 1 s passes. For 5 s, nothing is answered.
X return. Within 5 s, writes resume.
