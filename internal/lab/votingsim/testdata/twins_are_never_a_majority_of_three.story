# If a returning region joined both twins, they would release writes by themselves, and take them
# along when they die. So it replaces one of them, in the same change.

For 3 rolls of the dice:
Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
Each entry point sends a request every 10 ms.
Sea returns. Within 20 s, sea votes.
Either 200 ms pass, or 5 s pass.
Appends from ash and chi to sea are lost. 300 ms pass.
Ash and chi die at once. Within 2 s, writes resume.
