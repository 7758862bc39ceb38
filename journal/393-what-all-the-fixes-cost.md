# What all the fixes cost
