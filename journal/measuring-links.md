# Measuring links

To be written with the results.
